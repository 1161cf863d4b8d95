package branch

import (
	"errors"
	"math"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// resumeWithoutBobsNextSave leaves Bob with a history that the founder has gone away from.
func (s *stage) resumeWithoutBobsNextSave() {
	split := s.Size()
	s.noteOf("bob")
	s.Use(func(h *History) {
		h.Rewind(split)
		s.ShowLatest = true
	})
	s.admitsForks.Store(true)
	s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })
}

// The chosen head holds the new key. Two outsiders then vouch for a state with the old one.
func TestRecoveryTakesNoProtectedDirectoryBack(t *testing.T) {
	faketime.Test(t, testRecoveryTakesNoProtectedDirectoryBack)
}

func testRecoveryTakesNoProtectedDirectoryBack(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "bob", "mallory", "oscar")
		fx.Must(c.Apply(s.ctx, client.Mkdir("/keys", client.Attr{})))
		s.ok(c.SetRule(s.ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}))
		fx.Must(c.WriteFile(s.ctx, "/keys/release.pub", []byte("old")))
	})
	old := s.state()
	s.as("founder", func(c *client.Client) { fx.Must(c.WriteFile(s.ctx, "/keys/release.pub", []byte("new"))) })
	s.as("bob", func(c *client.Client) { fx.Must(c.Stat(s.ctx, "/keys/release.pub")) })
	s.resumeWithoutBobsNextSave()

	var w merkle.Walk
	lie, tip := s.state(), state.LinkTag(1, 0)
	lie.Files = old.Files
	lie.Registry = w.Set(lie.Registry, tip, w.Get(old.Registry, tip))
	lie.Vector = WithCounter(lie.Vector, 0, lie.Vector.At(0)-1)
	s.Use(func(h *History) { h.Forge(lie) })
	s.vouchWith("mallory", "oscar")
	s.as("bob", func(c *client.Client) {
		if _, err := c.Recover(s.ctx); !errors.Is(err, client.ErrTampering) {
			t.Errorf("recovery gave %v", err)
		}
		if got, _, err := c.ReadFile(s.ctx, "/keys/release.pub"); err == nil {
			t.Errorf("Bob has seen the new key, and now reads %q", got)
		}
	})
}

// Bob learns of the new generation from a note. The servers then offer him a branch of it without that note.
func TestRecoveryRefusesAHistoryThatLacksAComparedNote(t *testing.T) {
	faketime.Test(t, testRecoveryRefusesAHistoryThatLacksAComparedNote)
}

func testRecoveryRefusesAHistoryThatLacksAComparedNote(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob")
	w.split("bob")
	w.noteOf("bob")
	w.ShowLatest = true
	w.as("founder", func(c *client.Client) { fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {})) })
	lacking := w.split()
	lacking.ShowLatest = true
	note := w.noteOf("founder")
	if verdict, err := w.compare("bob", note); verdict != client.Forked {
		t.Fatalf("the comparison gave %v: %v", verdict, err)
	}

	w.seat("bob", lacking)
	w.as("bob", func(c *client.Client) {
		if _, err := c.Recover(w.ctx); !errors.Is(err, client.ErrTampering) {
			t.Fatalf("on a history that lacks the note, recovery gave %v", err)
		}
	})
	w.seat("bob", w.main)
	w.as("bob", func(c *client.Client) { fx.Must(c.Recover(w.ctx)) })
}

// A node signs a head of a generation that no administrator will ever reach, and a colleague puts it in a note.
func TestANoteOfAMadeUpGenerationDoesNotPreventRecovery(t *testing.T) {
	faketime.Test(t, testANoteOfAMadeUpGenerationDoesNotPreventRecovery)
}

func testANoteOfAMadeUpGenerationDoesNotPreventRecovery(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob", "mallory")
	fs := w.genesis.Amendment.Hash()
	mallory := verify.Client{Key: w.keyOf("mallory")}
	head := &mallory.Head
	*head = fx.Must(device.ParseNote(w.noteOf("mallory"))).Head
	head.Header.Tickets[0]++
	head.Generation = math.MaxUint32
	head.Signature = fx.Key("node").Sign(head.Head().Claim(fs, head.Generation))
	if verdict, err := w.compare("bob", device.FormatNote(mallory.HeadNote(fs))); verdict != client.Forked {
		t.Fatalf("the comparison gave %v: %v", verdict, err)
	}

	w.ShowLatest = true
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
	})
	w.as("bob", func(c *client.Client) {
		if _, err := c.Recover(w.ctx); err != nil {
			t.Error(err)
		}
	})
}

// There have been two resumes, and Bob has a note from after the second. The servers offer him the first.
func TestRecoveryRefusesAGenerationThatAComparedNoteHasLeft(t *testing.T) {
	faketime.Test(t, testRecoveryRefusesAGenerationThatAComparedNoteHasLeft)
}

func testRecoveryRefusesAGenerationThatAComparedNoteHasLeft(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob")
	w.split("bob")
	w.noteOf("bob")
	w.ShowLatest = true
	resume := func(c *client.Client) { fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {})) }
	w.as("founder", resume)
	left := w.split()
	left.ShowLatest = true
	w.as("founder", resume)
	if verdict, err := w.compare("bob", w.noteOf("founder")); verdict != client.Forked {
		t.Fatalf("the comparison gave %v: %v", verdict, err)
	}

	w.seat("bob", left)
	w.as("bob", func(c *client.Client) {
		if _, err := c.Recover(w.ctx); !errors.Is(err, client.ErrTampering) {
			t.Fatalf("in the generation that was left, recovery gave %v", err)
		}
	})
	w.seat("bob", w.main)
	w.as("bob", func(c *client.Client) { fx.Must(c.Recover(w.ctx)) })
}
