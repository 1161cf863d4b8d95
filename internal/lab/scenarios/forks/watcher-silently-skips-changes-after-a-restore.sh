#!/usr/bin/env bash
# A watcher "reports every change ... and goes on from a bookmark on any client". A program keeps its bookmark between runs. The servers are
# restored from a backup, and all follow the steps of docs/alarms.md. The program then goes on from its bookmark with no error, and never hears
# of a file that was saved after the resume, because that got an epoch whose number the lost history had used too.
# It needs "go", for a program that uses package client. CONTROL=1: the backup has all that was saved.
. "$(dirname "$0")/lib.bash"
cat >$T/main.go <<'END'
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"forkguard.dev/forkguard/client"
)

// With a home, it prints a bookmark. With a bookmark too, it prints the changes since.
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	c, err := client.Open(ctx, client.Options{Home: os.Args[1]})
	if err != nil {
		panic(err)
	}
	defer c.Close(ctx)
	if len(os.Args) == 2 {
		w, err := c.Watch(ctx, "/builds")
		if err != nil {
			panic(err)
		}
		fmt.Println(w.Bookmark())
		return
	}
	w, err := c.WatchFrom(ctx, "/builds", os.Args[2])
	for err == nil {
		var changes []client.RecentChange
		changes, err = w.Next(ctx)
		for _, change := range changes {
			if fmt.Println(change.Epoch, change.Path); change.Path == "/builds/last" {
				return
			}
		}
	}
	fmt.Println("error:", err)
}
END
go build -o $T/watcher $T/main.go || exit 2
up
as alice mkdir /builds || exit 2
[ -n "$CONTROL" ] || backup
for i in $(seq 40); do echo $i | as alice put - /other || exit 2; done
bookmark=$($T/watcher $C/users/carol) || exit 2
[ -z "$CONTROL" ] || backup
go_back
as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as carol recover >/dev/null 2>&1 || exit 2
echo first | as bob put - /builds/first || exit 2
for i in $(seq 60); do echo $i | as bob put - /other || exit 2; done
echo last | as bob put - /builds/last || exit 2
$T/watcher $C/users/carol $bookmark | tee $T/reported
grep -q '/builds/first\|^error:' $T/reported && exit 0
grep -q /builds/last $T/reported || exit 2
shows "going on from bookmark $bookmark gave no error, and left out /builds/first, which was saved after the bookmark was made"
