//go:build linux

package vfs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

func TestALargeDirectoryIsListedOnlyAsFarAsItIsRead(t *testing.T) {
	t.Run("unchanged", func(t *testing.T) { testListing(t, client.Mkdir("/other", client.Attr{})) })
	t.Run("changed", func(t *testing.T) { testListing(t, client.Unlink("/dir/7"), client.Rename("/dir/8", "/dir/new")) })
	t.Run("replaced", func(t *testing.T) { testListing(t, client.Rename("/dir", "/old"), client.Mkdir("/dir", client.Attr{})) })
}

// testListing makes some changes after the first names have been read. None may show.
func testListing(t *testing.T, later ...client.Change) {
	b := newLockBench(t)
	bob := b.cluster.Client("bob")
	want := []string{".", ".."}
	changes := []client.Change{client.Mkdir("/dir", client.Attr{})}
	for i := range firstNames + 200 {
		want = append(want, fmt.Sprint(i))
		changes = append(changes, client.Write(fmt.Sprint("/dir/", i), nil, client.Attr{}))
	}
	for some := range slices.Chunk(changes, 256) {
		_, err := bob.Apply(t.Context(), some...)
		b.check(err)
	}
	dir, err := b.fs.names.lookup(t.Context(), 0, b.fs.table.nodes[Root], "dir")
	b.check(err)
	var opened Opened
	b.wantOK(b.fs.OpenDir(&Request{Node: dir.id}, &opened))
	read := func(offset, most int) (names []string) {
		b.wantOK(b.fs.ReadDir(&ReadRequest{Request: Request{Node: dir.id}, Handle: opened.Handle, Offset: uint64(offset)}, func(e DirEntry) bool {
			names = append(names, e.Name)
			return len(names) < most
		}))
		return names
	}

	got := read(0, 100)
	if listed := len(b.fs.names.listings[opened.Handle].entries); listed >= len(want) {
		t.Errorf("all %d entries were listed for the first few", listed)
	}
	_, err = bob.Apply(t.Context(), later...)
	b.check(err)
	for more := got; len(more) > 0; got = append(got, more...) {
		more = read(len(got), 100)
	}
	if again := read(50, 100); !slices.Equal(again, got[50:150]) {
		t.Errorf("an offset has changed its meaning: %q", again)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("it gave %d names, want %d: %q", len(got), len(want), got)
	}
}

func TestALargeDirectoryIsListedOnlyInPartBesideDeferredChanges(t *testing.T) {
	b := newLogBench(t)
	var changes []client.Change
	for i := range firstNames + 200 {
		changes = append(changes, client.Write(fmt.Sprint("/d/", i), nil, client.Attr{}))
	}
	for some := range slices.Chunk(changes, 256) {
		_, err := b.fs.client.Apply(t.Context(), some...)
		b.check(err)
	}
	b.ownAgain()
	b.deferAppend("log", "text")
	time.AfterFunc(time.Second, func() { b.saveAll() })
	l, err := b.fs.names.list(t.Context(), b.walk("d"))
	if b.check(err); l.partOf == nil {
		t.Fatalf("all %d entries were listed for the first few", len(l.entries))
	}
	b.check(b.fs.names.complete(t.Context(), &l))
	if want := len(changes) + len([]string{".", "..", "log"}); len(l.entries) != want {
		t.Errorf("it has %d entries, want %d", len(l.entries), want)
	}
}
