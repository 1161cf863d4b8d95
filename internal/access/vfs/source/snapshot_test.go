//go:build linux

package source

import (
	"errors"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestDirectoriesThatDoNotFitAreListedOnlyOnce(t *testing.T) {
	const files = 100
	alice := inproc.Start(t, 1, "alice").Client("alice")
	for _, dir := range []string{"/a", "/b"} {
		changes := []client.Change{client.Mkdir(dir, client.Attr{}), client.Mkdir(dir+"/below", client.Attr{})}
		for i := range files {
			changes = append(changes, client.Write(fmt.Sprint(dir, "/", i), nil, client.Attr{}))
		}
		fixture.Must(alice.Apply(t.Context(), changes...))
	}
	for _, room := range []int{files / 2, files * 3 / 2} {
		s := NewSnapshot(alice, nil, MaxAge)
		s.maxEntries = room
		if err := s.Advance(t.Context()); err != nil {
			t.Fatal(err)
		}
		listings := map[*folder]bool{}
		for i := range 20 {
			dir := []string{"/a", "/b"}[i%2]
			fixture.Must(s.Stat(t.Context(), fmt.Sprint(dir, "/", i), false))
			if d := s.folders[dir]; d != nil {
				listings[d] = true
			}
		}
		if len(listings) > 2 {
			t.Errorf("with room for %d entries, two directories were listed %d times", room, len(listings))
		}
		for _, at := range []string{"/a/missing", "/a/below/missing", "/a/missing/below"} {
			if _, err := s.Stat(t.Context(), at, false); !errors.Is(err, client.ErrNotExist) {
				t.Errorf("%s gives %v", at, err)
			}
		}
		names := 0
		fixture.Must(s.List(t.Context(), "/a", func(client.Info) bool { names++; return true }))
		if names != files+1 {
			t.Errorf("a listing has %d names", names)
		}
	}
}
