package branch

import (
	"os"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// These attacks aim at a device that starts with an empty memory: one that has
// never worked, or one that is leaving its history after an alarm.

// noteOf has a device save a file, and returns its sealed note.
func (s *stage) noteOf(name string) (note string) {
	s.as(name, func(c *client.Client) {
		fx.Must(c.WriteFile(s.ctx, "/"+name, []byte(name)))
		note = fx.Must(c.Note(s.ctx))
	})
	return note
}

// wantNotConsistent has the founder get well ahead of a note from another branch, and compare.
func (s *stage) wantNotConsistent(note string) {
	s.t.Helper()
	for range 5 {
		s.noteOf("founder")
	}
	s.as("founder", func(c *client.Client) {
		if verdict, _ := c.Compare(s.ctx, note); verdict == client.Consistent {
			s.t.Error("a note from another branch is called consistent")
		}
	})
}

// A home that is approved and then put into an image has copies, none of which has worked yet.
func TestCopiesOfAnUnusedHomeAreNotConsistentAcrossAFork(t *testing.T) {
	faketime.Test(t, testCopiesOfAnUnusedHomeAreNotConsistentAcrossAFork)
}

func testCopiesOfAnUnusedHomeAreNotConsistentAcrossAFork(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "bob") })
	s.ok(os.CopyFS(s.home("twin"), os.DirFS(s.home("bob"))))
	s.ok(os.Chmod(s.home("twin")+"/key", 0o600))
	split := s.Size()
	note := s.noteOf("bob")
	s.Use(func(h *History) { h.Rewind(split) })
	s.noteOf("twin")
	s.noteOf("twin")
	s.wantNotConsistent(note)
}

// The laptop has signed nothing before the split, so on the other branch it finds no counter used.
func TestASurveyMakesNoNoteConsistentAcrossAFork(t *testing.T) {
	faketime.Test(t, testASurveyMakesNoNoteConsistentAcrossAFork)
}

func testASurveyMakesNoNoteConsistentAcrossAFork(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "laptop") })
	split := s.Size()
	var note string
	s.as("laptop", func(c *client.Client) {
		fx.Must(c.Stat(s.ctx, "/"))
		note = fx.Must(c.Note(s.ctx))
	})
	s.Use(func(h *History) { h.Rewind(split) })
	s.admitsForks.Store(true)
	s.as("laptop", func(c *client.Client) { fx.Must(c.Survey(s.ctx, func() {})) })
	s.wantNotConsistent(note)
}

// Bob takes nobody's word, and worked a moment ago. After an honest resume, Mallory
// and Oscar forge a state and say that all before it has expired.
func TestADeviceThatAcceptsNoVouchesRecoversOnNoFalseHorizon(t *testing.T) {
	faketime.Test(t, testADeviceThatAcceptsNoVouchesRecoversOnNoFalseHorizon)
}

func testADeviceThatAcceptsNoVouchesRecoversOnNoFalseHorizon(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	var evil state.State
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "bob", "mallory", "oscar")
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(evilScript)))
		evil = s.state()
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(trueScript)))
	})
	settings := fx.Must(home.Dir(s.home("bob")).Settings())
	settings.NoVouches = true
	s.ok(home.Dir(s.home("bob")).SetSettings(settings))
	split := s.Size()
	s.noteOf("bob")
	s.Use(func(h *History) { h.Rewind(split) })
	s.admitsForks.Store(true)
	s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })

	s.forgeFiles(evil)
	s.expireAll()
	s.leadToHorizon("bob")
	s.as("bob", s.wantNoRecovery)

	// A head beyond the horizon is the administrator's word for it.
	s.Use(func(h *History) { h.Rewind(s.Horizon - 1) })
	s.expireAll()
	s.leadToHorizon("bob")
	s.Use(func(*History) { s.Horizon = 0 })
	s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })
	s.as("bob", func(c *client.Client) {
		fx.Must(c.Recover(s.ctx))
		if got, _, err := c.ReadFile(s.ctx, "/build.sh"); string(got) != trueScript {
			t.Errorf("Bob reads %q: %v", got, err)
		}
	})
}

// leadToHorizon has a device skip to the tip on the present marks, if it comes with an empty memory.
func (s *stage) leadToHorizon(name string) {
	size := s.Size()
	jump := s.Jump(1, 0)
	jump.Attestations = s.Marks
	s.scripts.Store(s.keyOf(name).Public(), script(func(conn *wire.Conn, c *Cursor) bool {
		if c.Size > 1 {
			return true
		}
		c.Size = size
		return conn.Send(wire.KindReply, jump) == nil
	}))
}

// Alice was told that Bob's promotion had failed, and has amended nothing since.
func TestASurveyListsWhatABranchAddsToThePolicy(t *testing.T) {
	faketime.Test(t, testASurveyListsWhatABranchAddsToThePolicy)
}

func testASurveyListsWhatABranchAddsToThePolicy(t *testing.T) {
	faketime.Parallel(t)
	s := orderFailedGrant(t, func(s *stage, c *client.Client) { fx.Must(c.Stat(s.ctx, "/")) })
	s.as("laptop", func(c *client.Client) {
		if got := fx.Must(c.Survey(s.ctx, func() {})).Differences; !slices.Contains(got, "now: bob is an administrator") {
			t.Errorf("the differences are %q", got)
		}
	})
}
