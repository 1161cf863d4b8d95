package branch

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func dealsFor(readers ...string) client.Rule {
	return client.Rule{Path: "/deals", Readers: readers, Writers: []string{"alice"}}
}

// stageWithDeals has a file that Carol may not read.
func stageWithDeals(t *testing.T) *stage {
	s := newStage(t)
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "carol")
		fx.Must(c.Apply(s.ctx, client.Mkdir("/deals", client.Attr{})))
		s.ok(c.SetRule(s.ctx, dealsFor("alice")))
		fx.Must(c.WriteFile(s.ctx, "/deals/old", []byte("secret")))
	})
	return s
}

// interrupt has the founder give up on the first amendment that stalls picks, and reports whether that had a key for Carol.
func (s *stage) interrupt(stalls func(*wire.Request) bool, change func(context.Context, *client.Client) error) bool {
	ctx, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	carol := s.deviceOf(s.keyOf("carol").Public())
	var hadKey atomic.Bool
	s.swallows.Store(new(func(r *wire.Request) bool {
		if r.Structure.Op != format.OpAmend || !stalls(r) {
			return false
		}
		hadKey.Store(slices.ContainsFunc(r.Grants, func(g format.Grant) bool { return g.Device == carol }))
		giveUp()
		return true
	}))
	defer s.swallows.Store(nil)
	c := fx.Must(client.Open(s.ctx, client.Options{Home: s.home("founder"), RootKeys: s.rootKeys()}))
	defer c.Close(ctx)
	if err := change(ctx, c); err == nil || ctx.Err() == nil {
		s.t.Fatal("no amendment was stalled:", err)
	}
	return hadKey.Load()
}

func anyAmendment(*wire.Request) bool { return true }

func addCarol(ctx context.Context, c *client.Client) error {
	return c.SetRule(ctx, dealsFor("alice", "carol"))
}

// See journal/bugs/a-failed-attempt-left-a-key-in-use.md.
func TestAFailedAttemptToAddAReaderSendsHerNoKey(t *testing.T) {
	openbug.Expect(t)
	if stageWithDeals(t).interrupt(anyAmendment, addCarol) {
		openbug.Shown(t, "the servers have a key for Carol, who is no reader")
	}
}

// The founder's device is lost just after its first amendment has applied.
func TestANewReaderNeedsNoAdministratorToComeBack(t *testing.T) {
	s := stageWithDeals(t)
	ctx, lose := context.WithCancel(s.ctx)
	defer lose()
	var first atomic.Uint64
	s.swallows.Store(new(func(r *wire.Request) bool {
		if r.Structure.Op != format.OpAmend {
			return false
		}
		first.CompareAndSwap(0, r.Structure.Amendment.Number)
		isLater := r.Structure.Amendment.Number > first.Load()
		if isLater {
			lose()
		}
		return isLater
	}))
	founder := fx.Must(client.Open(s.ctx, client.Options{Home: s.home("founder"), RootKeys: s.rootKeys()}))
	t.Log("the founder is told:", addCarol(ctx, founder))
	founder.Close(ctx)
	s.as("carol", func(c *client.Client) {
		if got, _, err := c.ReadFile(s.ctx, "/deals/old"); string(got) != "secret" {
			t.Errorf("Carol reads %q: %v", got, err)
		}
	})
}
