package branch

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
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

// interrupt has the founder give up on a change's first amendment, and returns the grants that the servers got with it.
func (s *stage) interrupt(change func(context.Context, *client.Client) error) []format.Grant {
	ctx, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	var grants atomic.Pointer[[]format.Grant]
	s.swallows.Store(new(func(r *wire.Request) bool {
		if r.Structure.Op != format.OpAmend {
			return false
		}
		grants.Store(new(slices.Clone(r.Grants)))
		giveUp()
		return true
	}))
	defer s.swallows.Store(nil)
	c := fx.Must(client.Open(s.ctx, client.Options{Home: s.home("founder"), RootKeys: s.rootKeys()}))
	defer c.Close(ctx)
	if err := change(ctx, c); err == nil || ctx.Err() == nil {
		s.t.Fatal("no amendment was stalled:", err)
	}
	return *grants.Load()
}

func addCarol(ctx context.Context, c *client.Client) error {
	return c.SetRule(ctx, dealsFor("alice", "carol"))
}

// See journal/bugs/a-failed-attempt-left-a-key-in-use.md.
func TestAFailedAttemptToAddAReaderSendsOnlyWhatWasSignedFor(t *testing.T) {
	faketime.Test(t, testAFailedAttemptToAddAReaderSendsOnlyWhatWasSignedFor)
}

func testAFailedAttemptToAddAReaderSendsOnlyWhatWasSignedFor(t *testing.T) {
	s := stageWithDeals(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "dave") })
	carol := s.deviceOf(s.keyOf("carol").Public())
	before := s.state().Policy
	deals := before.Rules[len(before.Rules)-1].ID
	sent := before.NewestKey(deals).ID
	grants := s.interrupt(addCarol)
	if len(grants) != 1 || grants[0].Device != carol || grants[0].Key != sent {
		t.Fatalf("the servers got %v, want only key %d for device %d", grants, sent, carol)
	}
	s.as("founder", func(c *client.Client) { s.ok(c.FinishKeyChange(s.ctx)) })
	after := s.state().Policy
	isReader := after.Contains(after.Rules[deals].Readers, after.Devices[carol].User)
	if !isReader && after.NewestKey(deals).ID == sent {
		t.Error("Carol is no reader, and the key that was wrapped to her is still in use")
	}
}

// The founder's device is lost just after its first amendment has applied.
func TestANewReaderNeedsNoAdministratorToComeBack(t *testing.T) {
	faketime.Test(t, testANewReaderNeedsNoAdministratorToComeBack)
}

func testANewReaderNeedsNoAdministratorToComeBack(t *testing.T) {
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
