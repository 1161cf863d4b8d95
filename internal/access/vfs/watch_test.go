//go:build linux

package vfs

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

// TestAnOpenLogGrowsForSendfileAlone shows that a look has the log grow.
func TestAQuietLogGrowsSoonForSendfile(t *testing.T) {
	pause := followInterval
	for quiet := time.Duration(0); quiet < time.Hour; quiet += pause {
		if pause = nextWatchPause(pause); pause > time.Second {
			t.Fatalf("after %v of quiet, the next look takes %v", quiet, pause)
		}
	}
}

func TestOnlyPathsInAChangedDirectoryAreReadAgain(t *testing.T) {
	var mu sync.Mutex
	var reads []string
	versions := map[string]byte{}
	memo := newHashMemo(func(_ context.Context, at string) (fingerprint, error) {
		mu.Lock()
		defer mu.Unlock()
		reads = append(reads, at)
		return fingerprint{1, [32]byte{versions[at]}}, nil
	})
	files := []string{"/top", "/a/x/1", "/a/x/2", "/a/y/1", "/a/y/2"}
	look := func(want ...string) {
		t.Helper()
		reads = nil
		found := memo.find(t.Context(), files)
		if slices.Sort(reads); !slices.Equal(reads, want) {
			t.Errorf("it read %q, want %q", reads, want)
		}
		for _, at := range files {
			if found[at] != (fingerprint{1, [32]byte{versions[at]}}) {
				t.Errorf("%s has an old hash", at)
			}
		}
	}
	look("/a", "/a/x", "/a/x/1", "/a/x/2", "/a/y", "/a/y/1", "/a/y/2", "/top")
	look("/a", "/top")
	for at := "/a/y/2"; at != "/"; at = path.Dir(at) {
		versions[at]++
	}
	look("/a", "/a/x", "/a/y", "/a/y/1", "/a/y/2", "/top")
	look("/a", "/top")
}

func TestOneOfManyOpenFilesGrowsUnasked(t *testing.T) {
	b := newLockBench(t)
	bob := b.cluster.Client("bob")
	changes := []client.Change{client.Mkdir("/logs", client.Attr{})}
	for i := range 2 * manyWatched {
		changes = append(changes, client.Write(fmt.Sprint("/logs/", i), nil, client.Attr{}))
	}
	_, err := bob.Apply(t.Context(), changes...)
	b.check(err)
	dir, err := b.fs.names.lookup(t.Context(), 0, b.fs.table.nodes[Root], "logs")
	b.check(err)
	for i := range 2 * manyWatched {
		b.file, err = b.fs.names.lookup(t.Context(), 0, dir, fmt.Sprint(i))
		b.check(err)
		b.open()
	}
	await := func(what string, isSo func() bool) {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			b.fs.mu.Lock()
			done := isSo()
			b.fs.mu.Unlock()
			if done {
				return
			}
		}
		t.Fatal("it is never so that ", what)
	}
	await("all files count as quiet", func() bool {
		isNew := func(w *watch) bool { return w.pause < longestWatchPause }
		return !slices.ContainsFunc(slices.Collect(maps.Values(b.fs.editor.watcher.files)), isNew)
	})
	at := b.fs.table.pathOf(b.file) // It is rotated first, and an empty file takes its place.
	_, err = bob.Apply(t.Context(), client.Rename(at, at+".old"), client.Write(at, nil, client.Attr{}))
	b.check(err)
	_, err = bob.WriteFile(t.Context(), at+".old", []byte("line"))
	b.check(err)
	await("the file has grown", func() bool { return b.file.info.Size == 4 })
}
