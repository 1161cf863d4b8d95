package branch

import (
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// newWorldWithOldLinks has Bob save /keys/file under the version of apply whose links sign no path, and Carol read it.
func newWorldWithOldLinks(t *testing.T) *world {
	w := newWorldAt(t, format.ApplySignedPaths, "bob", "carol")
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Apply(w.ctx, client.Mkdir("/keys", client.Attr{})))
		w.ok(c.SetRule(w.ctx, client.Rule{Path: "/keys", Writers: []string{"bob"}, Protected: true}))
	})
	w.ShowLatest = true
	w.main.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Apply = format.ApplyConfinedLinks
		return format.Edits{Settings: &settings}
	})
	w.saveKey("first")
	w.wantKey("first")
	return w
}

func (w *world) saveKey(text string) (saved client.Saved) {
	w.as("bob", func(c *client.Client) { saved = fx.Must(c.WriteFile(w.ctx, "/keys/file", []byte(text))) })
	return saved
}

func (w *world) wantKey(want string) {
	w.t.Helper()
	w.as("carol", func(c *client.Client) {
		if got, _, err := c.ReadFile(w.ctx, "/keys/file"); string(got) != want {
			w.t.Fatalf("Carol reads %q, and not %q: %v", got, want, err)
		}
	})
}

// The upgrade is ordered between a link's signature and the link. The directory's rule then changes too.
func TestAnUpgradeInTheMiddleOfAChainRaisesNoAlarm(t *testing.T) {
	faketime.Test(t, testAnUpgradeInTheMiddleOfAChainRaisesNoAlarm)
}

func testAnUpgradeInTheMiddleOfAChainRaisesNoAlarm(t *testing.T) {
	faketime.Parallel(t)
	w := newWorldWithOldLinks(t)
	past := map[string]client.Saved{"second": w.saveKey("second")}
	var upgrade sync.Once
	w.main.intercept(func(_ *wire.Conn, r *wire.Request) bool {
		if r.Structure.Update.Link == nil {
			return true
		}
		upgrade.Do(func() {
			w.as("founder", func(c *client.Client) { w.ok(c.AddToGroup(w.ctx, "staff", "carol")) })
		})
		return true
	})
	past["third"] = w.saveKey("third")
	if w.state().Policy.Settings.Apply != format.ApplySignedPaths {
		t.Fatal("there was no upgrade")
	}
	w.wantKey("third")
	w.as("founder", func(c *client.Client) {
		if _, err := c.Apply(w.ctx, client.Rename("/keys", "/moved")); err == nil {
			t.Error("the directory has left the path that its links sign")
		}
		w.ok(c.SetRule(w.ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}))
	})
	w.wantKey("third")
	w.as("carol", func(c *client.Client) {
		for want, saved := range past {
			got, _, err := fx.Must(c.ViewAt(w.ctx, saved.Epoch)).ReadFile(w.ctx, "/keys/file")
			if string(got) != want {
				t.Errorf("the past holds %q, and not %q: %v", got, want, err)
			}
		}
		fx.Must(c.Auditor().Advance(w.ctx, func() {}))
	})
}

// Honest servers are restored from a backup that lacks the upgrade, so the resume brings it again.
func TestARestoreFromBeforeAnUpgradeCanBeRecoveredFrom(t *testing.T) {
	faketime.Test(t, testARestoreFromBeforeAnUpgradeCanBeRecoveredFrom)
}

func testARestoreFromBeforeAnUpgradeCanBeRecoveredFrom(t *testing.T) {
	faketime.Parallel(t)
	w := newWorldWithOldLinks(t)
	restored := w.split()
	w.as("founder", func(c *client.Client) { w.ok(c.AddToGroup(w.ctx, "staff", "carol")) })
	w.saveKey("lost")
	w.wantKey("lost")
	w.seat("founder", restored)
	w.admitForks(restored)
	w.as("founder", func(c *client.Client) {
		var head format.Head
		restored.Use(func(h *History) { head = h.Head() })
		c.Stat(w.ctx, "/") // this raises the alarm
		fx.Must(c.Resume(w.ctx, client.Head(head), func() {}))
	})
	w.ok(w.recoverOn("bob", restored))
	w.ok(w.recoverOn("carol", restored))
	w.wantKey("first")
	w.saveKey("second")
	w.wantKey("second")
}
