package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Two outsiders copy the present files into an old state, so that nothing seems to
// have changed since, not even in a protected directory.
func TestARestoreFromAboveDoesNotPassOverAProtectedDirectory(t *testing.T) {
	faketime.Test(t, testARestoreFromAboveDoesNotPassOverAProtectedDirectory)
}

func testARestoreFromAboveDoesNotPassOverAProtectedDirectory(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	const path = "/keys/release.pub"
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "bob", "mallory", "oscar")
		fx.Must(c.Apply(s.ctx, client.Mkdir("/keys", client.Attr{})))
		s.ok(c.SetRule(s.ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}))
		fx.Must(c.WriteFile(s.ctx, path, []byte("the good key")))
	})
	truth := s.state()
	s.as("founder", func(c *client.Client) { fx.Must(c.WriteFile(s.ctx, path, []byte("the leaked key"))) })
	present := s.state()
	var target uint64
	s.Use(func(h *History) {
		lie := present
		lie.Registry = truth.Registry
		h.Forge(lie)
		target = h.Size()
		h.Forge(present)
	})
	s.vouchWith("mallory", "oscar")

	s.as("bob", func(c *client.Client) {
		old := fx.Must(c.ViewAt(s.ctx, target))
		if err := old.Restore(s.ctx, "/", nil); !errors.Is(err, client.ErrTampering) {
			t.Errorf("the restore passes over an old state that is not on the chain: %v", err)
		}
	})
}
