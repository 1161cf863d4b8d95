package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// An outlook is all that a session must know of the history to decide on a reply. It never changes once it is published.
type outlook struct {
	tip         *epoch.Epoch
	vouched     *reply.Vouched
	due         uint64 // see panel
	policySince uint64 // the first size with the present policy
	horizon     uint64
	oldestShown uint64 // no smaller state is to answer a read
}

// publishTip shows sessions the front's tip. Those that it puts out must have been refused by then. The front's mutex is held.
func (f *Frontend) publishTip(horizon uint64, now time.Time) {
	v := &outlook{tip: f.tip, vouched: f.vouchers.vouched, due: f.vouchers.due, horizon: horizon}
	v.policySince = f.tip.State.Policy.LastAmendedIn() + 1
	f.sizes.Observe(f.tip.Size(), now)
	v.oldestShown = f.tip.Size() // while it starts or catches up, its epochs may have been made long ago
	if last := f.outlook.Load(); last != nil && f.isCurrent.Load() {
		aged := f.sizes.Aged(epoch.ShownFor(f.tip.State.Policy.Retention()), now)
		v.oldestShown = max(last.oldestShown, v.policySince, horizon, aged)
	}
	f.outlook.Store(v)
}

// publishVouches shows sessions the vouched head, if that has moved. The front's mutex is held.
func (f *Frontend) publishVouches() {
	if old := f.outlook.Load(); old.vouched != f.vouchers.vouched {
		v := *old
		v.vouched = f.vouchers.vouched
		f.outlook.Store(&v)
	}
}
