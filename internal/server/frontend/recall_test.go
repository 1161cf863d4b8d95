package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// Otherwise a reader could move a lease from one name to the next, and the save would never apply.
func TestNoLeaseIsGrantedAtAnyNameOfAFileWhoseSaveWaits(t *testing.T) {
	const writer, reader = 0, 1
	server := team.Server()
	defer server.Close()
	setUp := fx.Update(team.Policy, fx.Do(format.MakeDir, "linked"), fx.Do(format.MakeDir, "other"), fx.Write("f", 1), fx.HardLink("f", "linked/f"))
	server.OrderOps(team.Client(writer).SignCounted(setUp))
	f := bareFront()
	f.tip = server.History.Tip()

	now := time.Now()
	waiting := format.Counted{Structure: fx.Update(team.Policy, fx.Write("f", 2)), Result: format.Result{Status: format.Leased}}
	e := *f.tip
	e.Counted = []format.Counted{waiting}
	f.leases.noteEpoch(&e, now)
	if !f.leases.writes.byOthers(fx.Path("linked"), reader, now) {
		t.Error("a lease would be granted on the directory of the second name")
	}
	if f.leases.writes.byOthers(fx.Path("other"), reader, now) {
		t.Error("a lease would be declined where the file has no name")
	}
}

// A client says nothing if it is asked while it has a structure in flight, or before it has held the head for a term.
func TestUsersAreAskedAgainUntilABreakIsConfirmed(t *testing.T) {
	server := team.Server()
	defer server.Close()
	f := bareFront()
	f.tip = &epoch.Epoch{State: server.History.Tip().State}
	s := &session{frontend: f, owed: owed{cursor: reply.Cursor{Size: 1, NewestSize: 1}}}
	f.leases.tip, f.leases.sessions = f.tip, map[format.DeviceID][]*session{0: {s}}
	now := time.Now()
	asksWithin := func(d time.Duration) (asks int) {
		for end := now.Add(d); now.Before(end); now = now.Add(tickEvery) {
			f.leases.askToConfirmTime(now)
			if s.hasRecalls.Swap(false) {
				asks++
			}
		}
		return asks
	}
	f.tip.Header.UnconfirmedAged = 1
	if asks := asksWithin(format.LeaseTerm / 4); asks < 2 {
		t.Errorf("a user was asked only %d times while newcomers began to wait", asks)
	}
	if asks := asksWithin(time.Minute); asks < 2 || asks > 30 {
		t.Errorf("a user was asked %d times to confirm a break", asks)
	}
	f.tip.Header.UnconfirmedAged = 0
	if asks := asksWithin(time.Minute); asks > 0 {
		t.Errorf("a user was asked %d times with no break to confirm", asks)
	}
}
