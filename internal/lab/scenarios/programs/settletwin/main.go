// Command settletwin asks how an update ended, after a copy of its home has saved something else.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"time"

	"forkguard.dev/forkguard/client"
)

var ctx = context.Background()

func must(err error) {
	if err != nil {
		fmt.Println("set-up:", err)
		os.Exit(2)
	}
}

// A slowConn holds back what it sends, like a link to a far place.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(40 * time.Millisecond)
	return c.Conn.Write(p)
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return slowConn{c}, nil
}

func main() {
	program, home, other := os.Args[1], os.Args[2], os.Args[3]
	bob, err := client.Open(ctx, client.Options{Home: home, NoLeases: true, Dial: dial})
	must(err)
	doubts := 0
	for round := range 16 {
		name := fmt.Sprint("/payment", round)
		_, err := bob.Apply(ctx, client.Write("/own", nil, client.Attr{}))
		must(err)
		must(exec.Command(program, "--home", other, "mkdir", fmt.Sprint("/d", round)).Run())
		brief, cancel := context.WithTimeout(ctx, time.Duration(20+20*(round%8))*time.Millisecond)
		_, err = bob.ApplyTagged(brief, client.Tag(round+1), client.Write(name, nil, client.Attr{}))
		cancel()
		if !errors.Is(err, client.ErrMayApply) {
			continue
		}
		doubts++
		_, settled := bob.Stat(client.SettleFirst(ctx), name)
		time.Sleep(time.Second)
		if _, later := bob.Stat(ctx, name); errors.Is(settled, client.ErrNotExist) && later == nil {
			tag, applied, _ := bob.LastTagOutcome(ctx)
			fmt.Printf("the save: %v\nunder SettleFirst: %v\nBUG: a second later the file is there. LastTagOutcome: %d, %v\n", err, settled, tag, applied)
			os.Exit(1)
		}
	}
	if doubts == 0 {
		must(errors.New("no update was in doubt"))
	}
	fmt.Println("SettleFirst showed the outcome of", doubts, "doubtful saves")
}
