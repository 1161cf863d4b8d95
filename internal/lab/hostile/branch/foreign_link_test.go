package branch

import (
	"context"
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The servers void the rule of /staging, and apply it on a side where Bob then writes. The rule of /keys gets
// the same number on the main side. Two outsiders vouch that /keys holds what Bob signed for /staging.
func TestALinkForOneDirectoryDoesNotSpeakForAnother(t *testing.T) {
	faketime.Test(t, testALinkForOneDirectoryDoesNotSpeakForAnother)
}

func testALinkForOneDirectoryDoesNotSpeakForAnother(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob", "carol", "mallory", "oscar")
	bobs := w.split("bob")
	w.command("founder", func(ctx context.Context, c *client.Client) {
		fx.Must(c.Apply(ctx, client.Mkdir("/staging", client.Attr{}), client.Mkdir("/keys", client.Attr{})))
		splitAt(w.main, bobs, format.Void, func(s *format.Structure) bool { return s.Op == format.OpAmend })
		rule := client.Rule{Path: "/staging", Writers: []string{"bob"}, Protected: true}
		if err := c.SetRule(ctx, rule); !errors.Is(err, client.ErrNotSaved) {
			t.Fatal("the rule is not void:", err)
		}
		rule.Path = "/keys"
		w.ok(c.SetRule(ctx, rule))
	})
	w.as("bob", func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		fx.Must(c.WriteFile(w.ctx, "/staging/release.pub", []byte("a key for tests")))
	})

	var (
		staged state.State
		walk   merkle.Walk
	)
	bobs.Use(func(h *History) { staged = h.Tip().State })
	lie := w.state()
	keys := lie.Policy.Rules[1].Path[0]
	contents := walk.Get(staged.Files, staged.Policy.Rules[1].Path[0]).Children()
	lie.Files = walk.Set(lie.Files, keys, merkle.Dir(keys, walk.Value(walk.Get(lie.Files, keys)), contents))
	for length := range uint32(2) {
		tag := state.LinkTag(1, length)
		lie.Registry = walk.Set(lie.Registry, tag, walk.Get(staged.Registry, tag))
	}
	lie.Vector = WithCounter(lie.Vector, 0, 1)
	w.main.pad(100)
	w.Use(func(h *History) { h.Forge(lie) })
	w.vouchWith("mallory", "oscar")
	w.as("carol", func(c *client.Client) {
		got, _, err := c.ReadFile(w.ctx, "/keys/release.pub")
		if !errors.Is(err, client.ErrTampering) {
			t.Errorf("nobody has written in /keys, and Carol reads %q there (%v)", got, err)
		}
	})
}
