package device

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/pace"
	"forkguard.dev/forkguard/internal/device/trail"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The core is what a device's parts share: the verified memory, its journal, and one mutex, since
// a reply moves them all at once. Each part owns the rest of its state, and says what it keeps true.
type core struct {
	config   Config
	ctx      context.Context // for its own reads, which are told to nobody; ends with Close
	telling  context.Context // the same, for results that are given out
	stop     context.CancelFunc
	running  sync.WaitGroup
	instance [16]byte

	warnOfVersion, warnOfLookup sync.Once

	journal     *journal
	knownPolicy atomic.Pointer[state.Policy]
	reinvited   atomic.Pointer[InvitedNodes] // see rereadInvitation
	former      atomic.Pointer[format.Node]  // see formerAddressFile
	policyNews  chan struct{}
	working     atomic.Bool     // enrolled, and not stopped
	me          format.DeviceID // of a job, its token's maker; fixed before working is set
	starting    semaphore

	mu       sync.Mutex // guards all that follows, and the parts' fields unless they say otherwise
	verifier verify.Client
	enrolled bool          // the policy has confirmed verifier.Device
	fatal    error         // an alarm, or ErrClosed
	changed  chan struct{} // closed when something that callers wait for happens

	trail trail.Writer

	unrecorded bool      // the memory has moved since the journal's last entry
	unsynced   time.Time // when the journal was first left unsynced, or zero

	timer *time.Timer
	due   time.Time

	failAllCount int // how often every caller was given up on
	failAllErr   error

	session  session
	reader   reader
	pipeline pipeline
	lane     serialLane
	gate     gate
	sealer   sealer
	releaser releaser
	holder   holder
	leaser   leaser
	spots    spotChecker
	history  history
	evidence evidence
	job      job

	spareHolder holder // see NewSpareLock
}

func newDevice(config Config) *Device {
	c := &core{config: config, starting: make(semaphore, 1), policyNews: make(chan struct{}, 1)}
	c.trail = trail.Writer{Dir: config.Dir}
	c.session = session{core: c}
	c.reader = reader{core: c, reads: map[uint64]*readCall{}, readSlots: pace.Window{Least: 4, Most: wire.MaxReads / 4}}
	c.pipeline = pipeline{core: c, submitting: make(semaphore, 1), admission: pace.Window{Least: 1, Most: wire.MaxWindow}}
	c.lane = serialLane{core: c}
	c.gate = gate{core: c, confirmingNotes: make(semaphore, 1)}
	c.sealer = sealer{core: c, sealAfter: drawSealAfter()}
	c.releaser = releaser{core: c, smallTeam: format.SmallTeam}
	c.holder = holder{core: c, wakeRenewer: make(chan struct{}, 1)}
	c.spareHolder = holder{core: c, wakeRenewer: make(chan struct{}, 1)}
	c.leaser = leaser{core: c}
	c.spots = spotChecker{core: c}
	c.history = history{core: c}
	c.evidence = evidence{core: c}
	c.job = job{core: c}
	return &Device{c}
}

// await waits, with the mutex held before and after, until done holds.
func (d *core) await(ctx context.Context, done func() bool) error {
	for d.fatal == nil && !done() {
		if ctx.Err() != nil {
			return noAnswer(ctx, d.session.lastBadAnswer)
		}
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		changed := d.changed
		d.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		d.mu.Lock()
	}
	return d.fatal
}

// awaitOrFail is await for what the servers must bring about. It gives up when all callers are given up on.
func (d *core) awaitOrFail(ctx context.Context, done func() bool) error {
	failed := d.failAllCount
	isDone := false
	err := d.await(ctx, func() bool {
		if d.failAllCount == failed {
			isDone = done()
		}
		if !isDone && d.session.outstanding() {
			d.session.expectReply(time.Now()) // it may be an earlier run's
		}
		return isDone || d.failAllCount != failed
	})
	if err == nil && !isDone {
		return d.failAllErr
	}
	return err
}

func (d *core) wakeWaiters() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// halt stops all work for good. The mutex is held.
func (d *core) halt(err error) {
	if d.fatal != nil {
		return
	}
	d.fatal = err
	d.working.Store(false)
	for _, hd := range d.holders() {
		for _, h := range hd.holds {
			hd.lose(h)
		}
	}
	d.pipeline.earlier.tell(d.config.Logger)
	d.failAll(err)
	d.session.hangUp()
	d.wakeWaiters()
}

// failAll ends the wait of every caller but the patient ones. Counted structures stay
// pending: they are signed, and only a server's answer can settle them.
func (d *core) failAll(err error) {
	d.reader.batcher.Each(func(call *readCall) { call.fail(err) }) // first, or it could catch the next read of a caller that has been woken
	d.reader.readSlots.Fail(err, d.fatal != nil)
	d.pipeline.admission.Fail(err, d.fatal != nil)
	for _, r := range d.reader.reads {
		r.fail(err)
	}
	for _, f := range d.pipeline.inFlight {
		if !d.pipeline.keepsWaiting(f.update, err) {
			f.update.finish(SaveResult{}, fmt.Errorf("%w; %w", err, ErrMayApply))
		}
	}
	d.lane.failSerial(err)
	d.failAllCount, d.failAllErr = d.failAllCount+1, err
	d.wakeWaiters()
}

// armTimer has tend called no later than at.
func (d *core) armTimer(at time.Time) {
	if d.due.IsZero() || at.Before(d.due) {
		d.due = at
		d.timer.Reset(time.Until(at))
	}
}

func (d *core) onTimer() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if !d.due.IsZero() {
		d.session.watch.Excuse(now.Sub(d.due), now)
	}
	if d.due = (time.Time{}); d.fatal != nil {
		return
	}
	d.session.checkTimeouts(now)
	if d.journal.failed() && d.repairJournal() != nil {
		return
	}
	d.sealer.sealIfDue(now)
	d.releaser.releaseIfDue(now)
	if !d.unsynced.IsZero() {
		if due := d.unsynced.Add(syncEvery); now.Before(due) {
			d.armTimer(due)
			return
		}
		d.unsynced = time.Time{}
		d.mu.Unlock()
		err := d.journal.sync()
		d.mu.Lock()
		d.journalFailed(err)
	}
}
