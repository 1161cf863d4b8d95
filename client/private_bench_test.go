package client_test

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// BenchmarkHidePast includes twice the two seconds for which a change of keys or tags waits.
func BenchmarkHidePast(b *testing.B) {
	for _, dirs := range []int{20, 200} {
		const perDir = 1000
		b.Run(fmt.Sprint(dirs*perDir), func(b *testing.B) {
			alice, ctx := inproc.Start(b, 1).Client("alice"), b.Context()
			for dir := range dirs {
				changes := []client.Change{client.Mkdir(fmt.Sprint("/", dir), none)}
				for i := range perDir {
					changes = append(changes, client.Symlink(fmt.Sprint("/", dir, "/", i), "target", none))
				}
				must(alice.Apply(ctx, changes...))
			}
			for dir := 0; b.Loop(); dir++ {
				name := fmt.Sprint("/private", dir)
				must(alice.Apply(ctx, client.Mkdir(name, none), client.Write(name+"/f", nil, none)))
				must(alice.MakePrivate(ctx, name, func(r *client.Rule, _ bool) error { r.Readers = who("alice"); return nil }))
			}
		})
	}
}
