package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A busy device replays a few of the epochs that it has jumped over, so that users
// who vouch for a false one are found out. sampler.go chooses among which. Servers
// that will not show an epoch that was picked stall the device, also after a restart.
const (
	picksFile = "picks"
	maxPicks  = 64

	// No operation finishes while a pick has been open for longer than this, unless
	// excerpts keep arriving: see backlog.go.
	pickOverdue = 7 * time.Second
	// A node may have to rebuild the states of a late one from its disk.
	latePickOverdue = 2 * time.Minute
	// A pick that takes longer than this is written down. Most never are.
	pickSlow = time.Second
)

// A pick is a range whose first run has been picked and is yet to be replayed. The
// later picks in it are drawn one by one, so a range of any length takes no room.
type pick struct {
	epochRange
	drawn, due time.Time // zero if an earlier run left it
}

type picks []*pick

func (ps *picks) Code(c *codec.Coder) {
	codec.Each(c, (*[]*pick)(ps), maxPicks, func(c *codec.Coder, p **pick) {
		if c.Reading() {
			*p = new(pick)
		}
		chance := math.Float64bits((*p).chance)
		codec.Uint(c, &(*p).from)
		codec.Uint(c, &(*p).to)
		codec.Uint(c, &chance)
		if c.Reading() {
			(*p).chance = math.Float64frombits(chance)
		}
	})
}

// spotCheckState is guarded by the device's mutex.
type spotCheckState struct {
	sampler     sampler
	picks       picks
	picksWait   bool // they are an earlier run's, and wait for this one's first reply
	picksOnDisk bool
	spotChecked uint64    // epochs
	lastLarge   time.Time // when a large excerpt was last verified
}

func (d *Device) readPicks() error {
	path := filepath.Join(d.config.Dir, picksFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := codec.Decode(data, &d.picks); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	d.picksWait = true
	d.picksOnDisk = true
	return nil
}

// savePicks brings the file up to date, and leaves none if no pick is open.
func (d *Device) savePicks() {
	d.savingPicks.Lock()
	defer d.savingPicks.Unlock()
	d.mu.Lock()
	data := codec.Encode(&d.picks)
	wasOnDisk := d.picksOnDisk
	open := len(d.picks) > 0
	d.picksOnDisk = open
	d.mu.Unlock()

	path := filepath.Join(d.config.Dir, picksFile)
	var err error
	if open {
		err = durable.WriteFile(path, data)
	} else if wasOnDisk {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.config.Logger.Warn("cannot keep the list of epochs that the servers have yet to show", "error", err)
	}
}

// pickIsOverdue reports whether the device must stall. d.mu is held.
func (d *Device) pickIsOverdue() bool {
	return slices.ContainsFunc(d.picks, func(p *pick) bool { return time.Until(p.due) < 0 })
}

// sample is given each accepted reply, and the size of the head before it. d.mu is held.
func (d *Device) sample(before uint64, reply *proof.Reply, accepted *verify.Accepted, now time.Time) {
	if d.picksWait {
		d.picksWait = false
		for _, p := range d.picks {
			d.running.Go(func() { d.workThrough(p) })
		}
	}
	if !d.outstanding() { // nobody was waiting for this reply
		d.sampler.asked = now
	}
	from := max(before, accepted.Horizon)
	to := d.verifier.Size() - uint64(len(reply.Epochs))
	for _, r := range d.sampler.jumped(from, to, now) {
		if r.skip() {
			d.addPick(r, now)
		}
	}
	if len(accepted.Saves) > 0 {
		d.sampler.count(d.verifier.VectorCheckpoint.Vector, d.verifier.Policy, d.verifier.Device, now)
	}
}

func (d *Device) addPick(r epochRange, now time.Time) {
	if len(d.picks) == maxPicks { // none may be dropped, so the last takes this one in
		last := d.picks[maxPicks-1]
		last.to = r.to
		last.chance = max(last.chance, r.chance)
		return
	}
	p := &pick{epochRange: r, drawn: now, due: now.Add(pickOverdue)}
	if r.late {
		p.due = now.Add(latePickOverdue)
	}
	d.picks = append(d.picks, p)
	d.running.Go(func() { d.workThrough(p) })
}

// workThrough replays the runs that are picked in a range, until it is done or the device stops.
func (d *Device) workThrough(p *pick) {
	finished := make(chan struct{})
	defer close(finished)
	d.running.Go(func() { d.watchPick(p, finished) })

	awaitSpareCPU()
	d.mu.Lock()
	for more := true; more; more = p.skip() {
		end := min(p.from+runLength, p.to)
		for p.from < end && d.fatal == nil {
			d.awaitTurn(p)
			d.advancePick(p, end)
		}
		if d.fatal != nil {
			d.mu.Unlock()
			return
		}
	}
	d.picks = slices.DeleteFunc(d.picks, func(other *pick) bool { return other == p })
	onDisk := d.picksOnDisk
	d.wakeWaiters()
	d.mu.Unlock()
	if onDisk {
		d.savePicks()
	}
}

// watchPick writes down a pick that is slow, and says why the device stalls if it is overdue.
func (d *Device) watchPick(p *pick, finished <-chan struct{}) {
	select {
	case <-finished:
		return
	case <-time.After(pickSlow):
		d.savePicks()
	}
	for left := d.timeLeft(p); left > 0; left = d.timeLeft(p) {
		select {
		case <-finished:
			return
		case <-time.After(left):
		}
	}
	d.config.Logger.Warn("the servers have not shown epochs that this device picked to replay, and nothing finishes until they do")
}

func (d *Device) timeLeft(p *pick) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Until(p.due)
}

// advancePick makes one attempt to move a pick towards end. It is called with d.mu
// held, and lets go of it meanwhile.
func (d *Device) advancePick(p *pick, end uint64) {
	from := p.from
	d.mu.Unlock()
	reached, err := d.spotCheck(d.ctx, p, from, end)
	if err != nil && !errors.As(err, new(*verify.Alarm)) {
		sleepBeforeRetry(d.ctx, maxTimeoutScale)
	}
	d.mu.Lock()
	if err == nil {
		p.from = reached
		return
	}
	err = d.raiseIfAlarm(err)
	explained := errors.Is(err, ErrTampering) || errors.Is(err, ErrClock) || errors.Is(err, ErrNotEnrolled)
	if explained && d.fatal == nil && time.Until(p.due) < 0 {
		d.failAll(err) // rather than leave those who wait for it to time out
	}
}

// spotCheck replays a pick's first epochs between two sizes, or has it proved that they
// have expired. It returns the size that it got to.
func (d *Device) spotCheck(ctx context.Context, p *pick, from, to uint64) (uint64, error) {
	d.mu.Lock()
	head := d.verifier.Head
	d.mu.Unlock()
	size := head.Header.Number + 1
	if to > size { // an earlier run wrote down the pick, and crashed before its head was on disk
		return 0, errors.New("the head has yet to cover the pick")
	}
	var alarm *verify.Alarm
	request := &wire.Records{Range: wire.Range{From: from, To: to}, Head: size}
	x, err := callArchive(ctx, d, wire.CallExcerpt, request, func(x *proof.Excerpt) error {
		policy, err := d.policyOf(ctx, &x.Base)
		if err != nil {
			return err
		}
		err = verify.SpotCheck(x, from, policy, &head)
		if errors.As(err, &alarm) {
			return nil
		}
		return err
	})
	switch {
	case alarm != nil:
		return 0, alarm
	case errors.Is(err, wire.ErrExpired):
		return d.horizonAfter(ctx, from)
	case err != nil:
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spotChecked += uint64(len(x.Epochs))
	d.sampler.weigh(x.Epochs)
	d.observeProgress(p, replayBytes(x.Epochs), time.Now())
	d.wakeWaiters()
	return from + uint64(len(x.Epochs)), nil
}

// horizonAfter has the servers prove a horizon beyond a size, and returns it. Its
// read moves the head and gives out no result, so an overdue pick does not hold it up.
func (d *Device) horizonAfter(ctx context.Context, size uint64) (horizon uint64, err error) {
	var head format.Head
	ask := func(attempt int) (codec.Value, error) {
		if attempt > 0 { // the horizon may have passed the head
			if _, err := d.sendAndAwaitRead(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}}); err != nil {
				return nil, err
			}
		}
		head = d.head()
		return &wire.Range{From: 1, To: head.Size}, nil
	}
	_, err = callArchiveWith(ctx, d, wire.CallHorizon, ask, func(e *proof.Horizon) error {
		policy, err := d.policyOf(ctx, &e.Header)
		if err != nil {
			return err
		}
		h, err := d.checkHorizon(e, head, policy)
		if err != nil {
			return err
		}
		horizon = h.Size()
		return verify.CheckHistoryStart(size+1, horizon)
	})
	return horizon, err
}

// awaitPicks gives the open picks a moment to finish before the device closes, or
// its next run would have to wait for them. d.mu is held.
func (d *Device) awaitPicks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pickSlow)
	defer cancel()
	d.await(ctx, func() bool { return len(d.picks) == 0 || d.picksWait })
}
