package branch

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The servers void Alice's update on her side, and apply it on Bob's.
func TestNotSavedOnOneSideAndReadOnTheOtherIsAFork(t *testing.T) {
	faketime.Test(t, testNotSavedOnOneSideAndReadOnTheOtherIsAFork)
}

func testNotSavedOnOneSideAndReadOnTheOtherIsAFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	splitAt(w.split("laptop"), w.main, format.Void, func(s *format.Structure) bool { return s.Op == format.OpUpdate })
	w.command("laptop", func(ctx context.Context, c *client.Client) {
		if _, err := c.WriteFile(ctx, "/release", nil); !errors.Is(err, client.ErrNotSaved) {
			t.Fatal("the update is not void:", err)
		}
	})
	w.command("bob", func(ctx context.Context, c *client.Client) { fx.Must(c.Stat(ctx, "/release")) })
	notes := map[string]string{"laptop": w.note("bob"), "bob": w.note("laptop")}
	w.main.intercept(ignoreAll)
	for name, note := range notes {
		if verdict, err := w.compare(name, note); verdict != client.Forked {
			t.Errorf("%s is told %v: %v", name, verdict, err)
		}
	}
}

// The servers void Carol's enrolment on the main side, and apply it on a side of her own.
// Dave is approved next and gets the same number, so his counter passes for hers.
func TestANewcomerWhoseNumberIsAnothersIsNotToldConsistent(t *testing.T) {
	faketime.Test(t, testANewcomerWhoseNumberIsAnothersIsNotToldConsistent)
}

func testANewcomerWhoseNumberIsAnothersIsNotToldConsistent(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob")
	w.command("founder", func(ctx context.Context, c *client.Client) {
		requests := map[string]client.Request{}
		for _, name := range []string{"carol", "dave"} {
			requests[name] = fx.Must(client.NewDevice(w.home(name), name, name, nil))
			w.ok(client.Accept(w.home(name), c.Invitation()))
		}
		splitAt(w.main, w.split("carol"), format.Void, func(s *format.Structure) bool { return s.Op == format.OpAmend })
		if err := c.Enrol(ctx, requests["carol"]); !errors.Is(err, client.ErrNotSaved) {
			t.Fatal("the enrolment is not void:", err)
		}
		w.ok(c.Enrol(ctx, requests["dave"]))
		w.ok(c.Enrol(ctx, requests["carol"]))
	})
	for range 3 {
		w.noteOf("dave")
	}
	w.command("bob", func(ctx context.Context, c *client.Client) { fx.Must(c.WriteFile(ctx, "/warning", nil)) })
	w.command("carol", func(ctx context.Context, c *client.Client) {
		if _, err := c.Stat(ctx, "/warning"); !errors.Is(err, client.ErrNotExist) {
			t.Fatal("Carol is not on a fork:", err)
		}
	})
	if verdict, _ := w.compare("carol", w.note("bob")); verdict == client.Consistent {
		t.Error("Carol has missed Bob's file, and his note is called consistent")
	}
}

// The home cannot know that it has been rolled back, and uses the same counters on another branch.
func TestANoteFromBeforeADiskWasRolledBackIsNotConsistent(t *testing.T) {
	faketime.Test(t, testANoteFromBeforeADiskWasRolledBackIsNotConsistent)
}

func testANoteFromBeforeADiskWasRolledBackIsNotConsistent(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "bob") })
	journal := filepath.Join(home.Dir(s.home("bob")).State(), "journal")
	var (
		snapshot []byte
		split    uint64
		note     string
	)
	s.as("bob", func(c *client.Client) {
		fx.Must(c.Stat(s.ctx, "/"))
		snapshot = fx.Must(os.ReadFile(journal))
		split = s.Size()
		fx.Must(c.WriteFile(s.ctx, "/lost", nil))
		note = fx.Must(c.Note(s.ctx))
	})
	s.ok(os.WriteFile(journal, snapshot, 0o600))
	s.Use(func(h *History) { h.Rewind(split) })
	s.noteOf("bob")
	s.noteOf("bob")
	s.wantNotConsistent(note)
}
