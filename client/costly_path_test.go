package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// One user builds a deep path whose tags make it costly, with large directories beside its
// end. A colleague who has a lease above it walks down name by name, as the kernel does for
// a symlink. His client lists ahead, which makes that read too large.
func TestListingAheadFailsNoReadOfACostlyPath(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("is about sizes, and takes a minute of CPU under the race detector")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	cluster := inproc.Start(t, 1, "alice", "bob", "mallory")
	mallory := cluster.Client("mallory")
	save := func(changes []format.Change, batch int) {
		for part := range slices.Chunk(changes, batch) {
			if status, err := mallory.SaveAsIs(ctx, part...); err != nil || status != format.OK {
				t.Fatal("the tree cannot be built:", status, err)
			}
		}
	}

	const depth = 250
	deep := "/src" + strings.Repeat("/d", depth-1)
	for n := 1; n <= depth; n++ {
		fx.Must(mallory.Apply(ctx, client.Mkdir(deep[:2+2*n], client.Attr{})))
	}
	fx.Must(mallory.WriteFile(ctx, "/src/readme", []byte("hello")))
	fx.Must(mallory.WriteFile(ctx, deep+"/f", []byte("hello")))
	tags := fx.Must(mallory.TagsOf(ctx, deep))
	below := func(dir format.Path, tag format.Tag) format.Path { return append(slices.Clone(dir), tag) }

	// Large files, in pairs whose tags differ only in their last bit.
	fill := func(dir format.Path, files, xattrs, secret int) (changes []format.Change) {
		for i := range files {
			changes = append(changes, format.Change{
				Action: format.WriteFile, Path: below(dir, format.Tag{0: byte(i / 2), 15: byte(i % 2)}),
				Attr: format.Attr{Xattrs: make([]byte, xattrs)}, Content: format.Content{Secret: make([]byte, secret)},
			})
		}
		return changes
	}
	save(fill(tags, 256, 4000, 0), 32)
	for i := range 7 {
		sibling := below(tags[:depth-1], format.Tag{0x7f, 0xff, 0xff, byte(i)})
		save([]format.Change{{Action: format.MakeDir, Path: sibling}}, 1)
		save(fill(sibling, 64, format.MaxXattrs, format.MaxSecret), 32)
	}
	// Beside each directory on the way, another whose tag differs only in its last bit.
	var twins []format.Change
	for i := depth - 1; i > 0; i-- {
		twin := tags[i]
		twin[15] ^= 1
		twins = append(twins, format.Change{Action: format.MakeDir, Path: below(tags[:i], twin)})
	}
	save(twins, 16)
	cluster.CloseClient("mallory")

	bob := cluster.Client("bob")
	for bob.Status().Leases == 0 { // a client takes one by itself where it keeps reading
		fx.Must(bob.Stat(ctx, "/src/readme"))
		time.Sleep(time.Millisecond)
	}
	for n := 1; n <= depth; n++ {
		if _, err := bob.Stat(ctx, deep[:2+2*n]); err != nil {
			t.Fatalf("at depth %d: %v", n, err)
		}
	}
	if _, err := bob.Stat(ctx, deep+"/f"); err != nil {
		t.Fatal("the stat of one file fails:", err)
	}
}
