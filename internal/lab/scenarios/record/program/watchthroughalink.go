//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

func watchThroughALink() {
	c, other := open("alice", client.Options{}), open("bob", client.Options{})
	must(other.Apply(ctx, client.Mkdir("/watched", client.Attr{}), write(other, "/outside", "old"), client.Link("/outside", "/watched/f")))
	w, since := must(c.Watch(ctx, "/watched")), must(c.View(ctx)).Epoch()
	must(other.WriteFile(ctx, "/outside", []byte("new")))
	if !control {
		must(other.Apply(ctx, client.SetAttr("/watched/f", client.Attr{Mode: new(fs.FileMode(0o755))})))
	}
	var watched, logged []string
	for wait := within(3 * time.Second); wait.Err() == nil; {
		changes, _ := w.Next(wait)
		for _, h := range changes {
			watched = append(watched, h.Action+" "+h.Path)
		}
	}
	check(c.Log("/watched").EachChange(ctx, since, func(h client.RecentChange) bool {
		logged = append(logged, h.Action+" "+h.Path)
		return true
	}))
	if !slices.Contains(watched, "write /outside") || !slices.Contains(logged, "write /outside") {
		bug("/watched/f now holds %q, but the watcher reported only %q, and the tree's log only %q", read(c, "/watched/f"), watched, logged)
	}
	fmt.Println("ok:", watched, logged)
}
