//go:build linux

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
)

func TestAClosedFileIsSavedOrCanBeKeptWithNoServer(t *testing.T) {
	for name, size := range map[string]int{"small": draftMemory, "large": draftMemory + 1} {
		t.Run(name, func(t *testing.T) {
			b := newLockBench(t)
			alice, home := b.fs.client, t.TempDir()
			_, err := alice.Apply(t.Context(), client.Mkdir("/d", client.Attr{}), client.Write("/d/f", nil, client.Attr{}))
			b.check(err)
			b.fs.TempDir = home
			b.check(b.fs.updater.openQueue()) // Nothing saves it.
			kill := sync.OnceFunc(b.fs.reader.queue.Close)
			defer kill()
			in := b.openToWrite(b.walk("d", "f"))
			text := strings.Repeat("x", size)
			b.write(in, text)
			for alice.Owned("/d/f") == nil {
				if _, err := alice.Own(t.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
					b.check(err)
				}
			}
			b.wantOK(b.fs.Flush(&HandleRequest{Request: in.Request, Handle: in.Handle}))

			var got []byte
			if b.fs.reader.queue.IsEmpty() {
				got, _, err = b.cluster.Client("bob").ReadFile(t.Context(), "/d/f")
			} else {
				b.cluster.Stop(0)
				kill()
				b.check(writeback.KeepDeferredReplacements(alice, home, b.fs.Logger))
				got, err = os.ReadFile(filepath.Join(writeback.Unsaved(home)[0], "0000-f"))
			}
			if string(got) != text {
				t.Errorf("%d of %d bytes are left: %v", len(got), size, err)
			}
		})
	}
}
