// Package device runs one device's side of the protocol: it keeps the journal,
// talks to a node and fails over, ends its pins, vouches when asked, and holds
// alarms. What to accept is left to package verify, and names and contents
// reach it already encrypted.
package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/meter"
	"forkguard.dev/forkguard/internal/device/trail"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The errors that callers tell apart.
var (
	ErrNoAnswer     = errors.New("the servers did not answer")
	ErrMayApply     = errors.New("the update may still apply")
	ErrTampering    = errors.New("tampering")
	ErrNotSaved     = errors.New("the update was not saved")
	ErrNoSpace      = errors.New("no space left")
	ErrNotEnrolled  = errors.New("the servers say that this device is not enrolled: an administrator has yet to approve it, or it has been revoked")
	ErrExpired      = errors.New("expired")
	ErrTooManyLocks = errors.New("too many locks")
	ErrClosed       = errors.New("the client is closed")
)

// Config describes a device.
type Config struct {
	Dir     string
	Key     format.PrivateKey
	Job     *format.Job       // the credential of that key, if it is a job's
	JobHead format.Checkpoint // from which that job starts
	FS      format.Hash
	Nodes   []format.Node      // to start from: the policy's take over
	Invited *verify.Invitation // that a new device must meet, if any
	// LatestInvitation, unless nil, reads the one that the home has now. Only its addresses are used.
	LatestInvitation func() (InvitedNodes, error)
	Charter          *format.Charter // of that invitation, if it had one
	InviterDates     verify.InviterDates

	isSuccessor bool

	Endpoint *wire.Endpoint
	Window   int // updates in flight; the default is largestWindow
	// NeverShed is as in client.Options.
	NeverShed bool
	// For the gains and risks of these three, see NoVouches in client.Options, and SealFirst and SyncSaves in
	// home.Settings.
	NoVouches  bool
	SealAlways bool // give out no result before its seal
	SyncLater  bool // give out a read before its receipt is on disk
	// NewLease is called, with the device's mutex held, for each lease that is granted.
	// The lease is released only once onEnd has returned. Nil turns leases off.
	NewLease   func(*Hold) (value any, onEnd func(lost bool))
	LeaseBytes int // bounds the cache under leases
	// OldPath returns the tags that a rule's path had under an earlier policy, or nil if it cannot tell. It may be nil.
	OldPath func(ctx context.Context, then *state.Policy, rule *format.Rule) (format.Path, error)

	Activity *meter.Activity // is told when slow work advances, unless it is nil
	Stats    *meter.Stats    // to add to; the default is one of its own
	OnAlarm  func(*Alarm)
	// OnCopy, unless nil, is called when another copy of the home turns out to have signed updates. It must not call the device.
	OnCopy func()
	Logger *slog.Logger
	Clock  func() time.Time // the calendar; the default is time.Now
}

// A Device is safe for concurrent use. Its methods are what other packages may ask of the parts.
type Device struct{ *core }

// semaphore is a lock, or a few, that can be waited for with a context.
type semaphore chan struct{}

func (t semaphore) acquire(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	default:
	}
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return noAnswer(ctx, nil)
	}
}

func (t semaphore) release() { <-t }

// Open reads a device's journal. It needs no server. The caller holds the lock
// on the folder.
func Open(c Config) (*Device, error) {
	if c.Activity == nil {
		c.Activity = new(meter.Activity)
	}
	if c.Stats == nil {
		c.Stats = new(meter.Stats)
	}
	c.Window = min(cmp.Or(c.Window, largestWindow), largestWindow)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Clock == nil {
		c.Clock = time.Now
	}
	d := newDevice(c)
	d.verifier = verify.Client{
		Key: c.Key, Job: c.Job, NoVouches: c.NoVouches, Async: runInBackground, IsSuccessor: c.isSuccessor,
		InvitedNodes: c.Nodes, InviterDates: c.InviterDates, LearnedCharter: readCharter(c.Dir, c.Charter),
		KeptTrails: func(yield func(verify.Trail) bool) { trail.Read(c.Dir, yield) },
	}
	d.instance = nonce()
	d.evidence.datedEpochs = readSightings(c.Dir)
	alarm, err := readAlarm(c.Dir)
	if err != nil {
		return nil, err
	}
	if alarm == nil {
		if err := takeOverChosen(c.Dir); err != nil {
			return nil, fmt.Errorf("recovering: %w", err)
		}
	}
	if err := d.spots.readPicks(); err != nil {
		return nil, err
	}
	var unsettled []*wire.Request
	if d.journal, d.verifier.DurableState, unsettled, err = openJournal(c.Dir); err != nil {
		return nil, err
	}
	d.journal.stats = c.Stats
	// No run can tell that its home has not been copied, or its disk rolled back.
	d.verifier.MustDeclare = true
	if alarm != nil {
		d.fatal = alarm
	} else {
		reserveAlarmSpace(c.Dir) // if this fails, so does the journal's first write
	}
	if d.verifier.Invited != nil {
		d.verifier.Invited = cmp.Or(c.Invited, d.verifier.Invited) // a new invitation replaces one that was never met
	}
	d.telling, d.stop = context.WithCancel(context.Background())
	d.ctx = SealFirst(d.telling, false)
	d.timer = time.AfterFunc(time.Hour, d.onTimer)
	d.gate.updateAged(time.Now())
	d.reader.batcher.Start(d.reader.sendReads)
	for i, r := range unsettled {
		d.pipeline.inFlight = append(d.pipeline.inFlight, &signedOp{op: d.verifier.Pending[i], request: r, size: len(codec.Encode(r)), foundInCopy: d.verifier.Copied})
	}
	d.reader.inherited.Store(len(unsettled) > 0)
	if !d.verifier.Sealed() && d.verifier.Receipt == nil {
		d.sealer.unpinned = true
		d.sealer.unsealedSince = time.Now().Add(-sealOverdue)
	}
	d.former.Store(readFormerAddress(c.Dir))
	d.job.resume()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.policyChanged()
	d.session.attendIfNamed()
	d.running.Go(d.session.followNodes)
	return d, nil
}

// policyChanged is called with the mutex held.
func (d *core) policyChanged() {
	p, key := d.verifier.Policy, d.config.Key.Public()
	d.publishPolicy(p)
	if p == nil || d.enrolled || d.verifier.Invited != nil {
		return
	}
	if d.isJob() {
		d.me = d.config.Job.Token.Maker
		d.enrolled = int(d.me) < len(p.Devices) && d.CheckToken() == nil
		d.working.Store(d.enrolled && d.fatal == nil)
		return
	}
	if i := slices.IndexFunc(p.Devices, func(e format.Device) bool { return e.Key == key }); i >= 0 {
		d.me, d.verifier.Device, d.enrolled = format.DeviceID(i), format.DeviceID(i), true
		d.working.Store(d.fatal == nil)
	}
}

// KnownPolicy returns the policy at the accepted head, or nil before the first contact.
func (d *core) KnownPolicy() *state.Policy { return d.knownPolicy.Load() }

// Invitation names the newest version of the policy that the device has heard of.
// Until it has met its own invitation, that is the one.
func (d *Device) Invitation() verify.Invitation {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.verifier.Invited != nil:
		return *d.verifier.Invited
	case d.verifier.Policy != nil:
		return verify.Invitation{Number: d.verifier.Policy.Number, Policy: d.verifier.Policy.Hash}
	case d.config.Invited != nil:
		return *d.config.Invited
	}
	return verify.Invitation{Policy: d.config.FS}
}

// Policy returns the policy at the accepted head, and this device's place in
// it. Only a device that has never worked needs a server for that.
func (d *core) Policy(ctx context.Context) (*state.Policy, format.DeviceID, error) {
	if d.working.Load() {
		return d.KnownPolicy(), d.me, nil
	}
	for {
		d.mu.Lock()
		p, me, enrolled, err := d.verifier.Policy, d.me, d.enrolled, d.fatal
		d.mu.Unlock()
		if err != nil || enrolled {
			return p, me, err
		}
		if err := d.start(ctx); err != nil {
			return nil, 0, err
		}
	}
}

// start fetches the genesis, and then follows the history until the policy
// shows this device's key.
func (d *core) start(ctx context.Context) error {
	if err := d.starting.acquire(ctx); err != nil {
		return err
	}
	defer d.starting.release()
	d.mu.Lock()
	done := d.enrolled
	d.mu.Unlock()
	if done {
		return nil
	}
	if d.isJob() {
		return d.job.startAtToken(ctx)
	}
	var memory verify.DurableState
	who, err := callArchive(ctx, &d.history, wire.CallWho, nil, func(w *wire.Who) (err error) {
		memory, err = verify.NewDurableState(d.config.FS, &w.Genesis)
		return err
	})
	if err != nil {
		return err
	}
	d.mu.Lock()
	if !d.enrolled && !d.isJob() { // a late reply may have brought the policy's word meanwhile
		d.verifier.Device = who.Device
	}
	if d.verifier.Policy == nil {
		memory.Invited = cmp.Or(d.verifier.Invited, d.config.Invited)
		d.begin(memory, who.Genesis)
	}
	d.mu.Unlock()
	if _, err := d.reader.readFresh(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}}); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.enrolled {
		return ErrNotEnrolled
	}
	return nil
}

// begin gives a new device its first memory, and the amendments that lead to its policy. The mutex is held.
func (d *core) begin(memory verify.DurableState, amendments ...format.Amendment) {
	memory.PendingNotes = d.verifier.PendingNotes
	memory.MustDeclare = d.verifier.MustDeclare
	d.verifier.DurableState = memory
	d.evidence.keepAmendments(amendments...)
	d.policyChanged()
}

// nodes returns those to try.
func (d *core) nodes() []format.Node {
	if p := d.KnownPolicy(); p != nil && (p.Number > 0 || len(d.config.Nodes) == 0) {
		if nodes := serving(p.Nodes); len(p.Nodes) >= len(d.config.Nodes) {
			return append(nodes, d.newlyInvited(p.Number, p.Nodes)...)
		}
	}
	return append(serving(d.config.Nodes), d.newlyInvited(0, d.config.Nodes)...)
}

func serving(nodes []format.Node) []format.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool { return n.State == format.NodeRemoved })
}

// noAnswer is the error for a context that ended. If a false answer came in
// place of a good one, that is no mere timeout.
func noAnswer(ctx context.Context, lie error) error {
	if lie != nil {
		return tampering(lie)
	}
	return fmt.Errorf("%w: %w", ErrNoAnswer, context.Cause(ctx))
}

func tampering(lie error) error {
	if errors.Is(lie, ErrClock) {
		return lie
	}
	return fmt.Errorf("%w: no node gave a good answer: %w", ErrTampering, lie)
}

func runInBackground(check func() bool) (wait func() bool) {
	outcome := make(chan bool, 1)
	go func() { outcome <- check() }()
	return func() bool { return <-outcome }
}

func nonce() (n [16]byte) {
	rand.Read(n[:])
	return n
}

// Close waits for updates under way, releases its holds and seals if that is due, as long as ctx allows. Then it ends its pins and stops.
// What is unsettled stays in the journal for the next time.
func (d *Device) Close(ctx context.Context) error {
	d.mu.Lock()
	var err error
	if d.fatal == nil {
		err = cmp.Or(d.holder.releaseAll(ctx), d.spareHolder.releaseAll(ctx))
		if err == nil && d.gate.settings().SealsFor(audienceOf(ctx)) {
			err = d.sealer.sealAll(ctx)
		}
		if err == nil {
			err = d.windDown(ctx)
		}
		err = cmp.Or(d.job.awaitAll(ctx), err)
		d.spots.awaitPicks(ctx)
		d.releaser.releaseOnExit(ctx)
		if d.fatal == nil {
			err = cmp.Or(err, d.journalProgress())
			d.journal.shorten(&d.verifier.DurableState, d.pipeline.inFlight)
		}
	}
	wasOpen := d.fatal == nil
	d.halt(ErrClosed)
	d.timer.Stop()
	d.evidence.saveVouches()
	d.trail.Close()
	d.mu.Unlock()
	d.stop()
	d.history.archive.Drop(nil)
	d.running.Wait()
	if wasOpen {
		d.spots.savePicks()
	}
	return errors.Join(err, d.journal.close())
}

// windDownFor is how long Close waits for what the next run could do as well.
const windDownFor = 2 * time.Second

// windDown seals if a date is due, and lets a node that is answering settle the updates that their callers have
// given up on. It fails only if the servers lie, or the journal fails. The mutex is held.
func (d *Device) windDown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, windDownFor)
	defer cancel()
	var err error
	if d.sealer.needsDate() {
		err = d.sealer.sealAll(ctx)
	}
	if err == nil && d.session.isAnswering() {
		err = d.awaitOrFail(ctx, func() bool { return len(d.pipeline.inFlight) == 0 })
	}
	if errors.Is(err, ErrNoAnswer) || errors.Is(err, ErrNotEnrolled) {
		return nil
	}
	return err
}

// Status is how a device stands.
type Status struct {
	FS           format.Hash
	User, Device string // empty before the first contact
	Head         format.Head
	Generation   uint32
	LacksCharter bool // it has worked, and has been shown no root keys
	Sealed       bool
	Pending      int    // signed, and their outcome not yet known
	Floors       int    // colleagues' notes that await the servers' proof
	Node         string // the address in use, if connected
	Alarm        *Alarm
	// Since Open: nodes' answers that failed verification, and epochs replayed.
	BadAnswers, Replayed uint64
	// Since Open: fresh reads, and those of them that the cache answered under a lease.
	Reads, LeasedReads uint64
	// How many it holds now.
	Leases, Locks int
	// SpotChecked counts the epochs that it has picked and replayed since Open, and
	// SpotChance is the chance that it picks one which it jumps over now.
	SpotChecked uint64
	SpotChance  float64
}

// Status needs no server.
func (d *Device) Status() Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := Status{
		FS: d.config.FS, Sealed: d.verifier.Sealed(), Pending: len(d.verifier.Pending), Floors: len(d.verifier.PendingNotes),
		BadAnswers: d.session.badAnswers, Replayed: d.session.replayed, Generation: d.verifier.Head.Generation,
		SpotChecked: d.spots.spotChecked, SpotChance: d.spots.sampler.chance,
	}
	if d.enrolled || d.isJob() && d.verifier.Policy != nil {
		me := d.verifier.Policy.Devices[d.me]
		s.User, s.Device, s.Head = d.verifier.Policy.Users[me.User].Name, me.Name, d.verifier.Head.Head()
		if d.isJob() {
			s.Device = "job " + d.config.Job.Name
		}
		s.LacksCharter = d.verifier.Invited == nil && d.verifier.Policy.Charter == nil
	}
	s.LeasedReads = d.leaser.leasedReads.Load()
	s.Reads = d.reader.asked.Load()
	s.Leases = int(d.leaser.leases.Load())
	for _, h := range d.holder.holds {
		if h.Kind.IsLock() {
			s.Locks++
		}
	}
	if d.session.conn != nil {
		s.Node = d.session.addr
	}
	errors.As(d.fatal, &s.Alarm)
	return s
}

// CountBadAnswer adds a block that failed its check to Status.BadAnswers.
func (d *core) CountBadAnswer() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.session.badAnswers++
}

// SaveBytes returns the bytes of updates and of their share of replies, so far.
func (d *Device) SaveBytes() int64 { return d.pipeline.saveBytes.Load() }

// Now returns the date by the device's own clock.
func (d *Device) Now() time.Time { return d.config.Clock() }

// Stats returns what the device adds its figures to.
func (d *Device) Stats() *meter.Stats { return d.config.Stats }
