package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/admit"
	"forkguard.dev/forkguard/internal/server/fair"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// bareFront returns one with no ledger, at the team's genesis.
func bareFront() *Frontend {
	f := &Frontend{tip: &epoch.Epoch{State: &state.State{Policy: team.Policy}}, limits: admit.NewTable(nil)}
	f.vouchers.vouched = new(reply.Vouched)
	f.vouchers.tip, f.leases.tip = f.tip, f.tip
	f.isCurrent.Store(true)
	return f
}

func (f *Frontend) sessionOf(user format.UserID) *session {
	limits := f.limits.User(user)
	return &session{frontend: f, user: user, limits: limits, owed: owed{outlook: &f.outlook, limits: limits}}
}

func saveOf(s *session, op format.Op, size int) *save {
	entry := epoch.Entry{Structure: format.Structure{Op: op}}
	return &save{session: s, entry: entry, size: size, demand: fair.Save{IsSeal: entry.Structure.IsLight()}, stored: true}
}

func TestThereIsAlwaysRoomForSealsAndRevocations(t *testing.T) {
	f := bareFront()
	f.sessionOf(1).owed.account(admit.UserBuffered, 0)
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
	f.sessionOf(3).owed.account(admit.NodeBuffered-admit.UserBuffered, 0)
	if takes(2, format.OpUpdate, 1<<20) || takes(2, format.OpAmend, 1<<20) {
		t.Error("a full node takes more")
	}
	if !takes(2, format.OpUpdate, 10<<10) || !takes(0, format.OpAmend, 1<<20) {
		t.Error("a full node has no room for a small save, or for a revocation")
	}
}

func TestASlowVoucherHoldsUpUpdatesOnlyForAMoment(t *testing.T) {
	f, now := bareFront(), time.Now()
	f.vouchers.past[0].due = 100
	f.vouchers.caughtUp = now
	slow, keepingUp := activeVoucher{user: 1, reached: 10}, activeVoucher{user: 2, reached: 100}
	later := now.Add(2 * vouchTimeout)
	if !f.vouchers.mustPauseUpdates([]activeVoucher{slow, keepingUp}, 2, now) || !f.vouchers.mustPauseUpdates([]activeVoucher{slow, slow}, 2, later) {
		t.Error("updates do not wait for vouchers that are behind")
	}
	if f.vouchers.mustPauseUpdates([]activeVoucher{slow, keepingUp}, 2, later) {
		t.Error("one voucher keeps all updates waiting")
	}
}
