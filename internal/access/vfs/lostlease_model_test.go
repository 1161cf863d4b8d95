//go:build linux

package vfs

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// Whatever has become of a log, the queue ends, Bob's bytes stay, and each append is saved once and in order, or kept.
func TestQueuedAppendsMeetEveryFateOfTheirLog(t *testing.T) {
	skip.Slow(t)
	fates := map[string]struct {
		befall func(logBench)
		arrive bool
	}{
		"untouched": {func(logBench) {}, true},
		"appended":  {func(b logBench) { b.saveAsBob("/d/a", "old;bob;") }, true},
		"rewritten": {func(b logBench) { b.saveAsBob("/d/a", "bob;") }, true},
		"removed":   {func(b logBench) { b.applyAsBob(client.Unlink("/d/a")) }, false},
		"rotated": {func(b logBench) {
			b.applyAsBob(client.Rename("/d/a", "/d/a.1"))
			b.saveAsBob("/d/a", "bob;")
		}, false},
		"made a directory": {func(b logBench) { b.applyAsBob(client.Unlink("/d/a"), client.Mkdir("/d/a", client.Attr{})) }, false},
		"over its quota": {func(b logBench) {
			b.saveAsBob("/d/a", "old;bob;")
			b.check(b.fs.client.SetQuotas(b.Context(), client.Usage{Bytes: 1}, "/d"))
		}, false},
	}
	for name, fate := range fates {
		for _, order := range []string{"aaa", "baba"} {
			for _, isKilled := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", order, " ", isKilled), func(t *testing.T) {
					b := newLogBench(t)
					b.deferAppend("a", "old;")
					b.saveAll()
					b.ownAgain()
					var lines string
					for i, log := range order {
						line := fmt.Sprintf("%c%d;", log, i)
						if b.deferAppend(string(log), line); log == 'a' {
							lines += line
						}
					}
					if lease := b.fs.client.Owned("/d/a"); lease != nil {
						lease.Release()
					}
					fate.befall(b)
					carol := b.cluster.Client("carol")
					before, _, _ := carol.ReadFile(t.Context(), "/d/a")
					for size, tries := math.MaxInt, 0; !isKilled && b.queued() > 0; tries++ {
						if size = b.fs.reader.queue.SaveFront(t.Context(), size); tries > 100 {
							t.Fatal("the queue does not end")
						}
					}
					b.restart()
					if fate.arrive {
						b.wantText("/d/a", string(before)+lines)
						return
					}
					b.wantText("/d/a", string(before))
					var kept string
					for _, name := range fixture.Must(filepath.Glob(b.home + "/unsaved/*/*-a")) {
						kept += string(fixture.Must(os.ReadFile(name)))
					}
					if !strings.Contains(kept, lines) {
						t.Errorf("%q is kept of %q", kept, lines)
					}
				})
			}
		}
	}
}
