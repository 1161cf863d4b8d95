package front

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/state"
)

// bareFront returns one with no ledger, at the team's genesis.
func bareFront() *Front {
	f := &Front{tip: &ledger.Epoch{State: &state.State{Policy: team.Policy}}, shares: map[format.UserID]*share{}}
	f.vouched = new(ledger.Vouched)
	return f
}

func (f *Front) sessionOf(user format.UserID) *session {
	return &session{front: f, user: user, share: f.shareOf(user)}
}

func saveOf(s *session, op format.Op, size int) *save {
	return &save{session: s, entry: ledger.Entry{Structure: format.Structure{Op: op}}, size: size, weight: 1, stored: true}
}

func TestThereIsAlwaysRoomForSealsAndRevocations(t *testing.T) {
	f := bareFront()
	f.sessionOf(1).hold(userHeld, 0)
	takes := func(user format.UserID, op format.Op, size int) bool {
		s := f.sessionOf(user)
		return s.hasRoomFor(saveOf(s, op, size))
	}
	if takes(1, format.OpUpdate, 1) || takes(1, format.OpAmend, 1) || !takes(1, format.OpSeal, 300) {
		t.Error("a user whose share is full has a second one in another session, or cannot seal")
	}
	if !takes(2, format.OpUpdate, 16<<20) {
		t.Error("one user has taken another's room")
	}
	f.heldBytes = nodeHeld
	if takes(2, format.OpUpdate, 1<<20) || takes(2, format.OpAmend, 1<<20) {
		t.Error("a full node takes more")
	}
	if !takes(2, format.OpUpdate, 10<<10) || !takes(0, format.OpAmend, 1<<20) {
		t.Error("a full node has no room for a small save, or for a revocation")
	}
}

func TestAUserWhoKeepsTheNodeBusyWaitsExceptToSeal(t *testing.T) {
	f := bareFront()
	busy, other := f.sessionOf(1), f.sessionOf(2)
	busy.saves = []*save{saveOf(busy, format.OpSeal, 1), saveOf(busy, format.OpUpdate, 1)}
	other.saves = []*save{saveOf(other, format.OpUpdate, 1)}
	check := func(when string, want int) {
		t.Helper()
		busy.release()
		other.release()
		if len(f.saves) != want {
			t.Fatalf("%s, %d saves are with the proposer", when, len(f.saves))
		}
	}
	check("at first", 3)
	f.chargeTime(map[format.UserID]time.Duration{1: time.Hour}, time.Now().Add(time.Minute))
	f.requeue()
	check("after a costly epoch", 2)
	busy.share.paidAt = time.Now()
	check("once that is paid for", 3)
}

func TestASlowVoucherHoldsUpUpdatesOnlyForAMoment(t *testing.T) {
	f, now := bareFront(), time.Now()
	f.past[0].tip = 100
	f.caughtUp = now
	slow, keepingUp := seat{user: 1, reached: 10}, seat{user: 2, reached: 100}
	later := now.Add(2 * patience)
	if !f.mustHold([]seat{slow, keepingUp}, 2, now) || !f.mustHold([]seat{slow, slow}, 2, later) {
		t.Error("updates do not wait for vouchers that are behind")
	}
	if f.mustHold([]seat{slow, keepingUp}, 2, later) {
		t.Error("one voucher keeps all updates waiting")
	}
}
