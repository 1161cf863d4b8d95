package device

import (
	"context"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Which device this is comes from the servers until the policy says. A late reply
// to an abandoned start lets the policy speak first, and the servers second.
func TestTheServersCannotTellADeviceThatItIsAnother(t *testing.T) {
	s := emptyStage(t)
	id := format.DeviceID(len(team.Keys))
	s.bob.config.Key, s.bob.verifier.Key = fx.Key("new"), fx.Key("new")
	s.amend(format.Edits{Devices: []format.Device{{ID: id, User: 1, Name: "new", Key: fx.Key("new").Public()}}})
	asked, answers := make(chan struct{}, 16), make(chan format.DeviceID, 1)
	s.who = func() format.DeviceID {
		asked <- struct{}{}
		return <-answers
	}
	start := func(ctx context.Context) <-chan format.DeviceID {
		me := make(chan format.DeviceID, 1)
		go func() {
			_, id, _ := s.bob.Policy(ctx)
			me <- id
		}()
		<-asked
		return me
	}
	ctx, abandon := context.WithCancel(s.ctx)
	first := start(ctx)
	answers <- id
	s.awaitRead()
	abandon()
	<-first

	second := start(s.ctx)
	c, _ := s.view()
	if err := s.send(s.Answer(c, nil, s.Size(), nil)); err != nil {
		t.Fatal(err)
	}
	answers <- alice
	s.serve(func() {
		if me := <-second; me != id {
			t.Errorf("device %d believes that it is device %d", id, me)
		}
	})
}

func TestOneNodeCannotKeepAKeyBack(t *testing.T) {
	s := newStage(t)
	s.bob.config.Nodes = slices.Repeat(team.Policy.Nodes, 3)
	for liars, want := range []bool{true, true, true, false} {
		asked := 0
		got := fx.Must(s.bob.Grants(s.ctx, func([]format.Grant) bool {
			asked++
			return asked > liars
		}))
		if got != want || asked != min(liars+1, 3) {
			t.Errorf("after %d false answers: %v, having asked %d", liars, got, asked)
		}
	}
}

// A false epoch can hold any number of forged amendments, and the alarm waits for this.
func TestForgedAmendmentsDoNotHoldUpAnAlarm(t *testing.T) {
	s := newStage(t)
	chain := []format.Amendment{team.Genesis.Amendment, *team.Amendment(team.Policy, alice, rotate)}
	for n := uint64(2); n < 50_000; n++ {
		chain = append(chain, format.Amendment{Number: n, Prev: chain[n-1].Hash()})
	}
	s.bob.evidence.keepAmendments(chain...)
	kept := make(chan int, 1)
	go func() { kept <- len(s.bob.evidence.keptAmendments()) }()
	select {
	case n := <-kept:
		if n != 2 {
			t.Errorf("%d amendments are kept", n)
		}
	case <-s.ctx.Done():
		t.Error("a minute has passed")
	}
}
