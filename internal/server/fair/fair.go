// Package fair decides whose saves a node may put into the log now. Saves that are ordered together are
// applied and replayed together, and everybody waits for that, so a backlog must stay with those who cause it.
//
// Each user has one account, for all devices and jobs. Every node applies every save and charges it to
// that account, so the nodes agree without messages, and a user gains nothing by using several.
// It keeps these true:
//
//   - While the node has time to spare, no user waits for it, however much more one does than the others.
//   - Otherwise that time is shared max-min fairly: who needs less than an equal share gets it at once,
//     and the heaviest users divide the rest (pool.go, tariff.go).
//   - Nor does a flood of small saves make a long queue at the vouchers (unvouched.go).
//   - No user adds to the history faster than devices can be expected to replay it (ration.go).
//   - A device whose user must wait still gets the seals without which it cannot read.
//
// It reads no clock and starts no goroutine. Its mutex is its own, and reads never take it. Admitting a save
// takes constant time, and charging one at most the logarithm of the number of users in debt.
// journal/one-fair-scheduler.md gives the reasons for the numbers.
package fair

import (
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// A user's saves wait while the deposits for those on their way exceed this much of the node's time.
	credit = 20 * time.Millisecond
	// A part of the user's debt counts against that. If all did, windows would swing wherever deposits are too small.
	debtParts = 4
	// A device with nothing on its way gets more, so that a busy one does not shut out the other devices of its user.
	idleDeviceCredit = 2 * credit

	// A device whose user must wait gets a seal this often, and may be sealBurst ahead of that.
	sealInterval = 20 * time.Millisecond
	sealBurst    = time.Second
)

// A Scheduler is one node's. Its zero value is ready for use.
type Scheduler struct {
	mu       sync.Mutex
	accounts map[format.UserID]*account
	tariff   tariff
	nodeTime pool
	ration   ration
	solitude solitude
	queue    unvouched
	vouched  atomic.Uint64
}

type account struct {
	nodeTime  share
	deposited time.Duration
	unvouched int // saves, with those that this node has admitted
	history   bucket
	seals     map[format.DeviceID]bucket // those that were given while the user had to wait
}

func (s *Scheduler) account(user format.UserID) *account {
	a := s.accounts[user]
	if a == nil {
		if s.accounts == nil {
			s.accounts = map[format.UserID]*account{}
		}
		a = new(account)
		s.accounts[user] = a
	}
	return a
}

// A Sender is a device, as far as that matters for its next save.
type Sender struct {
	User   format.UserID
	Device format.DeviceID // on whose account it gets seals; several jobs may share one

	IsIdle   bool // none of its saves is on its way
	HasHolds bool // leases or locks, whose renewals wait behind its saves
	IsBarred bool // it gets only the seals of a user who must wait
}

// A Save is one that is ready for the log.
type Save struct {
	Changes, Bytes int
	IsSeal         bool // and takes no new lease or lock
}

// A Deposit stands for a save from when it is admitted until it has been charged for, or is given up.
type Deposit struct {
	account *account
	amount  time.Duration
}

// Admit reports whether a save may go to the log now. If so, the deposit must be given to Refund later.
// If not, ask again after the sender's last Refund, and every few milliseconds.
func (s *Scheduler) Admit(from Sender, v Save, now time.Time) (Deposit, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.account(from.User)
	s.queue.drop(s.vouched.Load(), now)
	mustWait := s.exceeds(a, from, a.deposited, now) || !from.IsIdle && s.queue.isFullFor(a, now)
	if mustWait && !(v.IsSeal && a.takeSeal(from.Device, now)) {
		return Deposit{}, false
	}
	amount := s.tariff.deposit(v)
	a.deposited += amount
	a.unvouched++
	s.queue.admitted++
	return Deposit{a, amount}, true
}

// Refund ends a deposit, and leaves it zero. It does nothing to one that is.
func (s *Scheduler) Refund(d *Deposit) {
	if d.account == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	d.account.deposited -= d.amount
	d.account.unvouched--
	s.queue.admitted--
	*d = Deposit{}
}

// InDebt reports whether a sender would have to wait even if none of its user's saves were on their way.
func (s *Scheduler) InDebt(from Sender, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.exceeds(s.account(from.User), from, 0, now)
}

func (s *Scheduler) exceeds(a *account, from Sender, deposited time.Duration, now time.Time) bool {
	limit := credit
	if from.IsIdle {
		limit = idleDeviceCredit
	}
	s.nodeTime.advance(now)
	overShare := s.nodeTime.debt(&a.nodeTime)/debtParts+deposited > limit
	return from.IsBarred || overShare || s.ration.isSpent(a.history, from.HasHolds, now)
}

func (a *account) takeSeal(device format.DeviceID, now time.Time) bool {
	b := a.seals[device]
	if b.used(now) > sealBurst {
		return false
	}
	if a.seals == nil {
		a.seals = map[format.DeviceID]bucket{}
	}
	a.seals[device] = b.plus(sealInterval, sealBurst+sealInterval, now)
	return true
}

// An Entry is one of the log's that the node has just applied.
type Entry struct {
	Saves   []Applied
	Tickets []format.DeviceID // the devices that had any
	Took    time.Duration
	Size    uint64 // of the history after it
	// Ordering is how long this node's last item took from proposing to applying.
	Ordering time.Duration
	// VouchLag is how much longer than at best the fastest voucher now takes over an epoch.
	VouchLag time.Duration
}

// Applied is what one save came to.
type Applied struct {
	User   format.UserID
	Device format.DeviceID
	Bytes  int // that it adds to a replay
	Cost   int // by the meter
}

// Charge puts an entry's saves on their users' accounts.
func (s *Scheduler) Charge(e Entry, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.solitude.note(e.Tickets, now)
	s.nodeTime.advance(now)
	s.ration.countHeavyUsers(now)
	s.queue.drop(s.vouched.Load(), now)
	s.queue.note(e, now)
	price := s.tariff.priceOf(e)
	hasSolitary := s.solitude.hasLasted() && !s.ration.hasReplayer(now)
	for _, v := range e.Saves {
		a := s.account(v.User)
		isSolitary := hasSolitary && v.Device == s.solitude.device
		a.history = s.ration.charge(a.history, v, isSolitary, now)
		if !isSolitary {
			s.nodeTime.charge(&a.nodeTime, price.of(v), now)
			s.queue.add(a, e.Size)
		}
	}
}

// NoteVouched takes the size of the history within which no save awaits vouchers. It takes no mutex.
func (s *Scheduler) NoteVouched(size uint64) { s.vouched.Store(size) }

// ChargeTime puts on a user's account time that the node has spent outside the log.
func (s *Scheduler) ChargeTime(user format.UserID, took time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodeTime.advance(now)
	s.nodeTime.charge(&s.account(user).nodeTime, took, now)
}
