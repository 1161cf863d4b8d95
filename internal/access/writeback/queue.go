//go:build linux

package writeback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

const (
	maxBatch = 256
	// gatherTime is the least time from one update to the next, unless somebody waits or the queue fills up. Each
	// update holds up the mount's reads for a moment, and costs the nodes more than dozens of changes do.
	gatherTime = 20 * time.Millisecond
	// sendAttempts is how often an update is sent that the servers order as not saved.
	sendAttempts = 3
	// roomPoll is how often the queue looks whether a full home has room again.
	roomPoll = 200 * time.Millisecond
)

// A Queue saves deferred changes in the background, in order. Those that gather
// between two updates go together. Until a change is saved,
// the queue's overlay shows it.
//
// Each change was checked under an exclusive lease and is fenced by it, so it is refused only if the policy
// changes, the servers are full, or that lease is lost and another machine changes the same path.
// It is then kept in the home, with whatever may depend on it.
//
// Once the lease of any queued change has ended, the queue is unsettled until that change has left: nothing new is deferred, and nothing
// is answered from the overlay. If the lease was lost, all that is queued is saved only where what it was made on is unchanged.
//
// A kill equals a pause: all that the queue decides by is in the home. The log has each change with its leases and its
// makers, the device's journal has the outcome of the last update, and unreported.go has the losses.
//
// A nil queue is always empty.
type Queue struct {
	client *client.Client
	log    *slog.Logger
	home   string
	view   *source.Snapshot
	leaser *leaser
	// hasGivenUp says that tickets have left out of turn since the log was last synced, which no tag tells. Only the sender uses it.
	hasGivenUp bool
	runNumber  uint32 // 0 if it only saves what an earlier queue has left
	wake       signal // there is something to save
	hurry      signal // and it should not wait for more
	disk       *deferLog
	losses     *Losses
	// keepBusy makes umount fail until release is called.
	keepBusy  func() (release func(), err error)
	checkRoom func(bytes int64) error

	mu       sync.Mutex
	tickets  []*Ticket // oldest first, until they are saved or kept
	release  func()    // is set while there are any
	bytes    int64
	progress chan struct{} // closed and replaced whenever tickets leave
	serial   uint64        // of the last ticket that was added
	overlay  overlay
	failures int  // how often changes were not saved, or have lost their lease
	failing  bool // the overlay may show some of those, so it is of no use until the queue is empty
	homeFull bool // nothing can be saved or kept just now
	stopping bool // the mount is about to end, so nothing more is deferred
	speed    linkSpeed
	claims   map[*claim]struct{}

	leases      map[*client.Lease]leaseUse // since the queue was last empty
	lastFailure error
}

// A leaseUse is what the queue has deferred under a lease.
type leaseUse struct {
	number uint64 // by which the log tells leases apart
	last   uint64 // the serial of the last such change
}

// A Config says what a mount's queue works with.
type Config struct {
	Client *client.Client
	Home   string
	Logger *slog.Logger
	Losses *Losses
	// View, which may be nil, is kept from showing anything older than a deferred change.
	View *source.Snapshot
	// KeepBusy makes umount fail until release is called.
	KeepBusy func() (release func(), err error)
	// CheckRoom fails if the home cannot spare so many bytes.
	CheckRoom func(bytes int64) error
}

func newQueue(c *client.Client, home string, logger *slog.Logger) *Queue {
	return &Queue{
		client: c, log: logger, home: home,
		wake: newSignal(), hurry: newSignal(), progress: make(chan struct{}),
		claims: map[*claim]struct{}{},
		losses: NewLosses(Keeper{c, home}), leases: map[*client.Lease]leaseUse{},
	}
}

// Open returns the queue of a new mount, whose home must have no deferred changes left. It asks for leases until life ends.
func Open(life context.Context, c Config) (*Queue, error) {
	q := newQueue(c.Client, c.Home, c.Logger)
	q.losses, q.view = c.Losses, c.View
	q.keepBusy, q.checkRoom = c.KeepBusy, c.CheckRoom
	q.runNumber = newRun(c.Client.LastTag())
	q.leaser = &leaser{client: c.Client, life: life, firstUse: c.View.Expire}
	return q, q.openLog(life)
}

// Start saves deferred changes until life ends, and puts the client's other updates behind them. A lease is
// released once its changes are saved. wait returns when all that has stopped.
func (q *Queue) Start(life context.Context) (wait func()) {
	q.client.OrderUpdates(q)
	stopWatching := q.client.OnLeaseEnd(func(l *client.Lease, _ bool) {
		if l.Exclusive() {
			_ = q.DrainPatiently(life) // It fails only if the mount has ended.
		}
	})
	var running sync.WaitGroup
	running.Go(func() { q.run(life) })
	return func() {
		running.Wait()
		stopWatching()
		q.client.OrderUpdates(nil)
	}
}

// await waits until done reports true. It fails while the home is full, since the program
// that would make room may be the one that waits. The caller holds mu, which is let go of meanwhile.
func (q *Queue) await(ctx context.Context, done func() bool) error {
	for !done() {
		if q.homeFull || isHomeFull(q.client.HomeError()) {
			return syscall.ENOSPC
		}
		q.hurry.raise()
		progress := q.progress
		q.mu.Unlock()
		select {
		case <-progress:
		case <-time.After(roomPoll):
		case <-ctx.Done():
		}
		q.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// isUnsettled reports whether what is queued may not be what will be saved, or may hide another machine's save. The caller holds mu.
func (q *Queue) isUnsettled() bool {
	for lease, use := range q.leases {
		if !q.passed(use.last) && lease.Remaining() == 0 {
			return true
		}
	}
	return q.failing
}

// awaitRoom waits until the queue is neither full nor unsettled. It returns what add needs to tell
// whether a change has failed since.
func (q *Queue) awaitRoom(ctx context.Context) (failures int, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	err = q.await(ctx, func() bool {
		hasRoom := len(q.tickets) < max(q.speed.mostChanges(), 1) && q.bytes < q.speed.mostBytes()
		return hasRoom && !q.isUnsettled() && !q.disk.isLong()
	})
	return q.failures, err
}

// add queues a change, and has the overlay show its effects. It declines if one
// of its leases has ended, or if it may have been checked against a failed change or
// without one that was under way.
func (q *Queue) add(t *Ticket, c *claim, effects []Effect, failures int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	ended := func(l *client.Lease) bool { return l.Remaining() == 0 }
	if q.stopping || q.homeFull || c.contested || q.failures != failures || q.isUnsettled() || slices.ContainsFunc(t.leases, ended) {
		return false
	}
	if q.speed.mostChanges() == 0 {
		return false
	}
	if t.concludes() && q.losses.Unheard() != nil {
		return false // checkEarlier will refuse it.
	}
	if !q.writeDown(t) {
		return false
	}
	q.tickets = append(q.tickets, t)
	q.bytes += t.bytes()
	q.overlay.add(t, effects)
	q.wake.raise()
	if len(q.tickets) >= maxBatch || q.bytes >= q.speed.mostBytes()/2 {
		q.hurry.raise()
	}
	return true
}

// writeDown gives t its serial, and keeps it from ending with the mount. The caller holds mu.
func (q *Queue) writeDown(t *Ticket) (ok bool) {
	if q.release == nil {
		release, err := q.keepBusy()
		if err != nil {
			return false // The folder has been unmounted lazily.
		}
		q.release = release
	}
	for _, lease := range t.leases {
		number := cmp.Or(q.leases[lease].number, uint64(len(q.leases)+1))
		q.leases[lease] = leaseUse{number, q.serial + 1}
		t.under = addOnce(t.under, number)
	}
	if q.disk.append(entryFor(q.runNumber, q.serial+1, &t.record)) != nil {
		if len(q.tickets) == 0 {
			q.endBusy()
		}
		return false
	}
	q.serial++
	t.serial = q.serial
	return true
}

// endBusy lets the folder be unmounted again. The caller holds mu.
func (q *Queue) endBusy() {
	if q.release != nil {
		q.release()
		q.release = nil
	}
}

// StopDeferring has all later changes saved before they return.
func (q *Queue) StopDeferring() {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stopping = true
}

// IsEmpty reports whether all that was deferred has been saved or kept.
func (q *Queue) IsEmpty() bool {
	if q == nil {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.tickets) == 0
}

// Drain waits until all that is queued now has been saved or kept.
func (q *Queue) Drain(ctx context.Context) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	last := q.serial
	return q.await(ctx, func() bool { return q.passed(last) })
}

// DrainPatiently is drain that also waits for room in the home.
func (q *Queue) DrainPatiently(ctx context.Context) error {
	err := q.Drain(ctx)
	for isHomeFull(err) && ctx.Err() == nil {
		time.Sleep(roomPoll)
		err = q.Drain(ctx)
	}
	return err
}

// passed reports whether all tickets up to a serial have left. The caller holds mu.
func (q *Queue) passed(serial uint64) bool {
	return len(q.tickets) == 0 || q.tickets[0].serial > serial
}

// run saves changes until ctx ends. Those that are left stay in the log.
func (q *Queue) run(ctx context.Context) {
	gathered := time.NewTimer(0)
	for size := maxBatch; ctx.Err() == nil; {
		if q.IsEmpty() {
			size = maxBatch
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
			continue
		}
		select {
		case <-gathered.C:
		case <-q.hurry:
		case <-ctx.Done():
			continue
		}
		first := q.oldest()
		gathered.Reset(gatherTime)
		if size = q.SaveFront(ctx, size); q.oldest() == first || size < maxBatch {
			q.hurry.raise() // It is to be tried again, or the rest has waited already.
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stopping = true
	q.endBusy()
}

// oldest returns the first ticket, or nil.
func (q *Queue) oldest() *Ticket {
	if front := q.Front(1); len(front) > 0 {
		return front[0]
	}
	return nil
}

// A signal is taken once, however often it has been raised.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Front returns the oldest tickets.
func (q *Queue) Front(size int) []*Ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.tickets[:min(size, len(q.tickets))])
}

// SaveFront applies the oldest tickets as one update, and returns the size of the next batch. That is halved after
// a refusal, until the change at fault is alone, and doubled after a success. So a run of refusals costs one update each.
func (q *Queue) SaveFront(ctx context.Context, size int) (nextSize int) {
	batch, began := q.Front(size), time.Now()
	err := q.Send(ctx, batch)
	if appends := leadingAppends(batch); len(appends) > 0 && (errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrExist)) {
		if len(appends) < len(batch) {
			return len(appends)
		}
		err = q.appendAgain(ctx, batch)
	}
	switch {
	case err == nil:
		q.pace(batch, time.Since(began))
		q.noteIDs(batch)
		q.view.NoteUpdate()
		for _, t := range batch {
			if t.Created != nil {
				t.Created(t.id)
			}
		}
		q.remove(batch, nil)
		return min(2*min(size, maxBatch), maxBatch)
	case ctx.Err() != nil:
	case errors.Is(err, client.ErrMayApply) || errors.Is(err, client.ErrTampering) || isShutOut(err):
		q.fail(ctx, err, func(*Ticket) bool { return true })
	case isHomeFull(err):
		q.pauseForRoom(ctx) // There is no room to keep them either.
	case errors.Is(err, client.ErrLockLost) && !batch[len(batch)-1].unleased:
		q.noteLostLease()
	case len(batch) > 1:
		return len(batch) / 2
	default:
		q.fail(ctx, err, q.refusedWith(ctx, batch[0], err))
	}
	return size
}

// noteLostLease has all that is queued made again from its records.
func (q *Queue) noteLostLease() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.failures++
	q.failing = true
	for _, t := range q.tickets {
		t.unleased = true
	}
}

// refusedWith returns a function that picks, from tickets in order, one that was refused and those that go with it.
func (q *Queue) refusedWith(ctx context.Context, refused *Ticket, cause error) func(*Ticket) bool {
	overtaken := meta.IsElsewhere(cause) || errors.Is(cause, client.ErrExist) || errors.Is(cause, client.ErrNotEmpty)
	alsoRefused := func(t *Ticket) bool { return refused.unleased && overtaken && t.sharesLease(&refused.record) }
	if errors.Is(cause, client.ErrOverQuota) {
		alsoRefused = q.withoutRoom(ctx, refused)
	}
	return dependents(refused, alsoRefused)
}

// Send has the servers apply a batch from the front. It stays in the queue, as it does if the mount is killed next.
func (q *Queue) Send(ctx context.Context, batch []*Ticket) error {
	update, err := newBatchUpdate(ctx, q.client, batch)
	if err != nil {
		return err
	}
	saved, err := q.apply(ctx, batch, update.changes...)
	if err != nil {
		return err
	}
	for i, t := range batch {
		t.id = saved.Version(update.firsts[i])
	}
	return nil
}

// apply saves the changes that stand for a batch, so that the next process can tell whether it did.
func (q *Queue) apply(ctx context.Context, batch []*Ticket, changes ...client.Change) (saved client.Saved, err error) {
	sending := entryAbout(logSending, batch)
	naming := batchTag{q.runNumber, batch[0].serial, batch[len(batch)-1].serial}.encode()
	sending.Tag, sending.LastTag = cmp.Or(naming, client.Tag(rand.Uint64()|1)), q.client.LastTag()
	q.mu.Lock()
	err = q.disk.append(sending)
	q.mu.Unlock()
	if err == nil && (naming == 0 || q.hasGivenUp) {
		err = q.disk.sync()
		q.hasGivenUp = q.hasGivenUp && err != nil
	}
	if err != nil {
		return saved, err
	}
	ctx = context.WithValue(ctx, fromQueueKey{}, true)
	for range sendAttempts {
		if saved, err = q.client.ApplyTagged(ctx, sending.Tag, changes...); !errors.Is(err, client.ErrNotSaved) {
			break
		}
	}
	return saved, err
}

// isShutOut reports whether the servers will take nothing more from this device or job, as once its token has ended.
func isShutOut(err error) bool {
	return errors.Is(err, client.ErrNotEnrolled) && !errors.Is(err, client.ErrClocksDisagree)
}

// isHomeFull reports whether err comes from a full disk on this machine.
func isHomeFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// pauseForRoom waits a moment after the home was found full.
func (q *Queue) pauseForRoom(ctx context.Context) {
	q.mu.Lock()
	q.homeFull = true
	q.announce()
	q.mu.Unlock()
	select {
	case <-time.After(roomPoll):
	case <-ctx.Done():
	}
}

// dependents returns a function that picks, from tickets in order, one that failed, any others that are
// refused too, and those that must not be saved without them. Removals and renames are always among them.
func dependents(failed *Ticket, alsoRefused func(*Ticket) bool) func(*Ticket) bool {
	paths := slices.Clone(failed.Paths)
	return func(t *Ticket) bool {
		depends := t.concludes() || overlap(t.Paths, paths) || alsoRefused(t)
		if depends {
			paths = append(paths, t.Paths...)
		}
		return depends
	}
}

// fail gives up on the tickets that pick chooses, and keeps them in the home.
func (q *Queue) fail(ctx context.Context, cause error, pick func(*Ticket) bool) {
	var failed []*Ticket
	q.mu.Lock()
	q.failures++
	q.failing = true
	for _, t := range q.tickets {
		if pick(t) {
			failed = append(failed, t)
		}
	}
	q.mu.Unlock()

	outcome := "were not saved"
	if errors.Is(cause, client.ErrMayApply) {
		outcome = "are not known to be saved"
	}
	report := fmt.Sprintf("%d deferred changes, from %s on, %s: %v", len(failed), failed[0].Paths[0], outcome, cause)
	lost := &lossError{report: report, overQuota: errors.Is(cause, client.ErrOverQuota)}
	err := q.keep(lost, failed)
	for isHomeFull(err) && ctx.Err() == nil {
		q.pauseForRoom(ctx)
		DiscardKept(q.home, lost.folder)
		err = q.keep(lost, failed)
	}
	if err != nil && ctx.Err() != nil {
		DiscardKept(q.home, lost.folder)
		return // They stay in the log.
	}
	if err != nil {
		lost.report += fmt.Sprintf("; keeping them failed too, so some may be missing: %v", err)
	}
	q.log.Warn("writeback failed", "error", lost)
	q.remove(failed, lost)
}

// keep puts some tickets into a new folder of the home, as a loss that nobody has heard of.
func (q *Queue) keep(lost *lossError, failed []*Ticket) (err error) {
	lost.folder, err = q.keeper().keepUnsaved(lost.report, failed)
	if lost.folder == filepath.Join(q.home, unsavedDir) {
		return err // No folder could be made.
	}
	return errors.Join(err, q.keeper().storeLoss(lost, failed))
}

// remove takes tickets out of the queue, which were saved if err is nil.
func (q *Queue) remove(done []*Ticket, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range done {
		q.bytes -= t.bytes()
		q.overlay.remove(t)
		if err != nil {
			q.losses.Add(t, err)
		}
		t.Err = err
		t.left = true
		t.Changes = nil
		t.Data = nil
		t.Content = nil
		t.File = nil
		t.Created = nil
	}
	q.tickets = slices.DeleteFunc(q.tickets, func(t *Ticket) bool { return t.left })
	if err := q.disk.settle(done, len(q.tickets) == 0); err != nil && !isHomeFull(err) {
		q.log.Warn("the log of deferred changes could not be written", "error", err)
	}
	if err != nil {
		q.lastFailure = err
		q.hasGivenUp = true
	}
	if len(q.tickets) == 0 {
		q.failing = false
		ids := q.overlay.ids
		q.overlay = overlay{}
		clear(q.leases)
		if len(q.claims) > 0 { // A change may be between its plan and the queue.
			q.overlay.ids = ids
		}
		q.endBusy()
	}
	q.homeFull = false
	q.announce()
}

// announce has those who wait look again. The caller holds mu.
func (q *Queue) announce() {
	close(q.progress)
	q.progress = make(chan struct{})
}
