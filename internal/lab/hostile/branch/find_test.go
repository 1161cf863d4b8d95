//go:build linux

package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestALieAboutAMovedFileOnlyMakesFindFail(t *testing.T) {
	faketime.Test(t, testALieAboutAMovedFileOnlyMakesFindFail)
}

func testALieAboutAMovedFileOnlyMakesFindFail(t *testing.T) {
	k := newStage(t)
	k.as("founder", func(c *client.Client) {
		fx.Must(c.Apply(k.ctx, client.Write("/f", nil, client.Attr{})))
		seen := fx.Must(c.Stat(k.ctx, "/f")).SightingAt("/f")
		fx.Must(c.Apply(k.ctx, client.Rename("/f", "/g"), client.Write("/f", nil, client.Attr{})))
		moved, rename := k.lastChange()
		fx.Must(c.Apply(k.ctx, client.Link("/g", "/h")))
		fx.Must(c.Apply(k.ctx, client.Remove("/g")))
		unlinked, _ := k.lastChange()
		fx.Must(c.Apply(k.ctx, client.Remove("/f")))
		otherRemoved, _ := k.lastChange()
		fx.Must(c.Apply(k.ctx, client.Write("/f", nil, client.Attr{})))

		for name, lie := range map[string]wire.Found{
			"it is what took its name":      {Path: rename.Path},
			"it is where nothing is":        {Path: rename.To},
			"its rename was a removal":      {Path: rename.Path, RemovedBy: moved},
			"it had no other name":          {Path: rename.To, RemovedBy: unlinked},
			"another's removal was its own": {Path: rename.Path, RemovedBy: otherRemoved},
			"it will be removed":            {Path: rename.Path, RemovedBy: 1 << 40},
		} {
			k.claim(lie)
			if at, _, err := c.Find(k.ctx, seen); !errors.Is(err, client.ErrUntraced) {
				t.Errorf("told that %s, Find gave %q, %v", name, at, err)
			}
		}
	})
}

// A directory's own entry is outside of its rule, so colluding users could give its ID to one of theirs.
// The sightings here have that directory's ID, and the servers say that it has moved there.
func TestFindFollowsNothingIntoOrOutOfARule(t *testing.T) {
	faketime.Test(t, testFindFollowsNothingIntoOrOutOfARule)
}

func testFindFollowsNothingIntoOrOutOfARule(t *testing.T) {
	k := newStage(t)
	k.as("founder", func(c *client.Client) {
		for _, dir := range []string{"/open", "/other", "/private", "/protected"} {
			fx.Must(c.Apply(k.ctx, client.Mkdir(dir, client.Attr{})))
		}
		alice := []string{"alice"}
		k.ok(c.SetRule(k.ctx, client.Rule{Path: "/private", Writers: alice, Readers: alice}))
		k.ok(c.SetRule(k.ctx, client.Rule{Path: "/protected", Writers: alice, Protected: true}))
		for _, dir := range []string{"/open", "/other", "/private", "/protected"} {
			fx.Must(c.Apply(k.ctx, client.Write(dir+"/f", nil, client.Attr{})))
		}
		for _, name := range []string{"", "/f"} {
			for _, move := range [][2]string{{"/other", "/open"}, {"/private", "/open"}, {"/protected", "/open"}, {"/open", "/private"}, {"/open", "/protected"}} {
				from, to := move[0]+name, move[1]+name
				fx.Must(c.Apply(k.ctx, client.SetAttr(to, client.Attr{})))
				_, change := k.lastChange()
				k.claim(wire.Found{Path: change.Path})
				seen := fx.Must(c.Stat(k.ctx, from)).SightingAt(from)
				seen.ID = fx.Must(c.Stat(k.ctx, to)).ID
				if _, _, err := c.Find(k.ctx, seen); (err == nil) != (move[0] == "/other") {
					t.Errorf("told that %s is at %s, Find gave %v", from, to, err)
				}
			}
		}
	})
}

// lastChange returns the newest epoch that has an update, and that update's first change.
func (k *stage) lastChange() (uint64, format.Change) {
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

func (k *stage) claim(found wire.Found) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Found = found
}
