//go:build linux

package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestALieAboutAMovedFileOnlyMakesFindFail(t *testing.T) {
	k := newStage(t)
	k.as("founder", func(c *client.Client) {
		// lastChange returns the newest epoch that has an update, and that update's first change.
		lastChange := func() (uint64, format.Change) {
			k.mu.Lock()
			defer k.mu.Unlock()
			for size := k.history.Size(); ; size-- {
				for _, n := range k.history.At(size).Counted {
					if changes := n.Structure.Update.Changes; len(changes) > 0 {
						return size - 1, changes[0]
					}
				}
			}
		}
		fx.Must(c.Apply(k.ctx, client.Write("/f", nil, client.Attr{})))
		seen := fx.Must(c.Stat(k.ctx, "/f")).SightingAt("/f")
		fx.Must(c.Apply(k.ctx, client.Rename("/f", "/g"), client.Write("/f", nil, client.Attr{})))
		moved, rename := lastChange()
		fx.Must(c.Apply(k.ctx, client.Link("/g", "/h")))
		fx.Must(c.Apply(k.ctx, client.Remove("/g")))
		unlinked, _ := lastChange()
		fx.Must(c.Apply(k.ctx, client.Remove("/f")))
		otherRemoved, _ := lastChange()
		fx.Must(c.Apply(k.ctx, client.Write("/f", nil, client.Attr{})))

		for name, lie := range map[string]wire.Found{
			"it is what took its name":      {Path: rename.Path},
			"it is where nothing is":        {Path: rename.To},
			"its rename was a removal":      {Path: rename.Path, RemovedBy: moved},
			"it had no other name":          {Path: rename.To, RemovedBy: unlinked},
			"another's removal was its own": {Path: rename.Path, RemovedBy: otherRemoved},
			"it will be removed":            {Path: rename.Path, RemovedBy: 1 << 40},
		} {
			k.mu.Lock()
			k.Found = lie
			k.mu.Unlock()
			if at, _, err := c.Find(k.ctx, seen); !errors.Is(err, client.ErrUntraced) {
				t.Errorf("told that %s, Find gave %q, %v", name, at, err)
			}
		}
	})
}
