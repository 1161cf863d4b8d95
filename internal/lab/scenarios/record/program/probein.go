//go:build linux

package main

import (
	"fmt"
	"time"

	"forkguard.dev/forkguard/client"
)

func probeIn() {
	c, other := open("alice", client.Options{NoLeases: control}), open("bob", client.Options{NoLeases: true})
	for round := range 5 {
		top := fmt.Sprint("/top", round)
		must(c.Apply(ctx, client.Mkdir(top, client.Attr{}), client.Mkdir(top+"/own", client.Attr{}), write(c, top+"/own/f", "x")))
		if !control {
			must(c.Own(ctx, top+"/own"))
		}
		for range 20 {
			_, _, err := c.ProbeIn(ctx, top+"/own", false)
			check(err)
			time.Sleep(5 * time.Millisecond)
		}
		must(other.Apply(ctx, client.Mkdir(top+"/new", client.Attr{})))
		dir, _, err := c.ProbeIn(ctx, top+"/own", false)
		check(err)
		if dir.Links != 4 {
			bug("after a colleague's mkdir had returned, ProbeIn gave %s %d links; Stat gives %d", top, dir.Links, must(c.Stat(ctx, top)).Links)
		}
	}
	fmt.Println("ok: the counts were fresh")
}
