//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

// fill leaves 100 KB free on the home's disk.
func fill(name string) {
	f := must(os.Create(name))
	defer f.Close()
	for err := error(nil); err == nil; {
		_, err = f.Write(make([]byte, 64<<10))
	}
	check(f.Truncate(must(f.Stat()).Size() - 100<<10))
}

// A program saves a small file, and then one for which its disk has no room. It asks SettleFirst how the first one ended.
func settleFirst() {
	c := open("alice", client.Options{NoLeases: true, CacheBytes: -1})
	filler, doubts := os.Getenv("C")+"/users/alice/filler", 0
	for round := range 15 {
		path := fmt.Sprint("/small", round)
		must(c.WriteFile(ctx, "/other", []byte(path)))
		small, large := write(c, path, strings.Repeat("s", 30_000)), write(c, "/large", strings.Repeat("l", 600_000))
		patience := time.Millisecond
		if !control {
			fill(filler)
			patience = 10 * time.Second
		}
		first := must(c.Submit(ctx, small))
		second, errSecond := c.Submit(ctx, large)
		_, err := first.Wait(within(patience))
		os.Remove(filler)
		if errors.Is(err, client.ErrMayApply) {
			doubts++
			_, settled := c.Stat(client.SettleFirst(ctx), path)
			for i := 0; settled != nil && !errors.Is(settled, client.ErrNotExist) && i < 50; i++ { // until the home has been repaired
				time.Sleep(100 * time.Millisecond)
				_, settled = c.Stat(client.SettleFirst(ctx), path)
			}
			time.Sleep(time.Second)
			if _, later := c.Stat(ctx, path); errors.Is(settled, client.ErrNotExist) && later == nil {
				fmt.Println("the save:", err)
				bug("round %d: after ErrMayApply, a read under SettleFirst gave %q, and a second later the file was there", round, settled)
			}
		}
		if first.Wait(ctx); errSecond == nil {
			second.Wait(ctx)
		}
	}
	fmt.Println("ok: SettleFirst showed the outcome of", doubts, "doubtful saves")
}
