#!/bin/bash
# With honest servers that are all up, a save must not fail (internal/lab/campaign/README.md: "Every call must succeed").
# Here a program submits an update and crashes before it has the answer. The update will meet a dead device's lease.
# The next run on that home saves an unrelated file, which must succeed.
. "$(dirname "$0")/lib.bash"
[ -d client ] || { echo "run this from the project's root"; exit 2; }
cat >$T/device.go <<'GO'
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"forkguard.dev/forkguard/client"
)

// No run closes its client: each ends as a crash does.
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	options := client.Options{Home: os.Args[1]}
	if os.Args[2] == "submit" { // the network is down, so the update stays in the journal
		options.KeysTimeout = 100 * time.Millisecond
		options.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	}
	c, err := client.Open(ctx, options)
	if err != nil {
		panic(err)
	}
	switch path := os.Args[3]; os.Args[2] {
	case "hold": // read until there is a lease
		for err == nil && c.Status().LeasedReads == 0 {
			_, _, err = c.ReadDir(ctx, path)
			time.Sleep(time.Millisecond)
		}
	case "submit":
		_, err = c.Submit(ctx, client.Write(path, nil, client.Attr{}))
		time.Sleep(50 * time.Millisecond)
	case "save": // a moment after another goroutine has begun to read
		go c.Stat(ctx, "/")
		time.Sleep(50 * time.Millisecond)
		_, err = c.WriteFile(ctx, path, []byte("hello"))
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}
GO
go build -o $T/device $T/device.go && "$FG" dev up $C >/dev/null 2>&1 || exit 2
device() { "$T/device" $C/users/$1 $2 $3; }

as alice mkdir /free && device alice submit /free/f || exit 2
device alice save /control || { echo "control failed: with no lease the next save fails too"; exit 2; }
for round in $(seq 10); do
  as alice mkdir /leased$round && device bob hold /leased$round && device alice submit /leased$round/f || exit 2
  said=$(device alice save /unrelated$round 2>/dev/null) || { echo "round $round: the next run's save failed: $said"; exit 1; }
done
echo "each next save succeeded"
