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
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/device/pace"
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

// The spotChecker replays the epochs that are picked. Only an excerpt or a proved horizon ends a pick.
type spotChecker struct {
	*core

	sampler     sampler
	picks       picks
	picksWait   bool // they are an earlier run's, and wait for this one's first reply
	picksOnDisk bool
	spotChecked uint64    // epochs
	lastLarge   time.Time // when a large excerpt was last verified

	savingPicks sync.Mutex // held while they are written to disk
}

func (sc *spotChecker) readPicks() error {
	path := filepath.Join(sc.config.Dir, picksFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := codec.Decode(data, &sc.picks); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	sc.picksWait = true
	sc.picksOnDisk = true
	return nil
}

// savePicks brings the file up to date, and leaves none if no pick is open.
func (sc *spotChecker) savePicks() {
	sc.savingPicks.Lock()
	defer sc.savingPicks.Unlock()
	sc.mu.Lock()
	data := codec.Encode(&sc.picks)
	wasOnDisk := sc.picksOnDisk
	open := len(sc.picks) > 0
	sc.picksOnDisk = open
	sc.mu.Unlock()

	path := filepath.Join(sc.config.Dir, picksFile)
	var err error
	if open {
		err = durable.WriteFile(path, data)
	} else if wasOnDisk {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		sc.config.Logger.Warn("cannot keep the list of epochs that the servers have yet to show", "error", err)
	}
}

// pickIsOverdue reports whether the device must stall. The mutex is held.
func (sc *spotChecker) pickIsOverdue() bool {
	return slices.ContainsFunc(sc.picks, func(p *pick) bool { return time.Until(p.due) < 0 })
}

// sample is given each accepted reply, and the size of the head before it. The mutex is held.
func (sc *spotChecker) sample(before uint64, reply *proof.Reply, accepted *verify.Accepted, now time.Time) {
	if sc.isJob() { // no tally counts the jobs, so each of thousands would check as if it were alone
		return
	}
	if sc.picksWait {
		sc.picksWait = false
		for _, p := range sc.picks {
			sc.running.Go(func() { sc.workThrough(p) })
		}
	}
	if !sc.session.outstanding() { // nobody was waiting for this reply
		sc.sampler.asked = now
	}
	from := max(before, accepted.Horizon)
	to := sc.verifier.Size() - uint64(len(reply.Epochs))
	for _, r := range sc.sampler.jumped(from, to, now) {
		if r.skip() {
			sc.addPick(r, now)
		}
	}
	if len(accepted.Saves)+len(accepted.Reads) > 0 {
		sc.sampler.count(&sc.verifier, now)
	}
}

func (sc *spotChecker) addPick(r epochRange, now time.Time) {
	if len(sc.picks) == maxPicks { // none may be dropped, so the last takes this one in
		last := sc.picks[maxPicks-1]
		last.to = r.to
		last.chance = max(last.chance, r.chance)
		return
	}
	p := &pick{epochRange: r, drawn: now, due: now.Add(pickOverdue)}
	if r.late {
		p.due = now.Add(latePickOverdue)
	}
	sc.picks = append(sc.picks, p)
	sc.running.Go(func() { sc.workThrough(p) })
}

// workThrough replays the runs that are picked in a range, until it is done or the device stops.
func (sc *spotChecker) workThrough(p *pick) {
	finished := make(chan struct{})
	defer close(finished)
	sc.running.Go(func() { sc.watchPick(p, finished) })

	pace.AwaitSpareCPU()
	sc.mu.Lock()
	for more := true; more; more = p.skip() {
		end := min(p.from+runLength, p.to)
		for p.from < end && sc.fatal == nil {
			sc.awaitTurn(p)
			sc.advancePick(p, end)
		}
		if sc.fatal != nil {
			sc.mu.Unlock()
			return
		}
	}
	sc.picks = slices.DeleteFunc(sc.picks, func(other *pick) bool { return other == p })
	onDisk := sc.picksOnDisk
	sc.wakeWaiters()
	sc.mu.Unlock()
	if onDisk {
		sc.savePicks()
	}
}

// watchPick writes down a pick that is slow, and says why the device stalls if it is overdue.
func (sc *spotChecker) watchPick(p *pick, finished <-chan struct{}) {
	select {
	case <-finished:
		return
	case <-time.After(pickSlow):
		sc.savePicks()
	}
	for left := sc.timeLeft(p); left > 0; left = sc.timeLeft(p) {
		select {
		case <-finished:
			return
		case <-time.After(left):
		}
	}
	sc.config.Logger.Warn("the servers have not shown epochs that this device picked to replay, and nothing finishes until they do")
}

func (sc *spotChecker) timeLeft(p *pick) time.Duration {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return time.Until(p.due)
}

// advancePick makes one attempt to move a pick towards end. It is called with the mutex
// held, and lets go of it meanwhile.
func (sc *spotChecker) advancePick(p *pick, end uint64) {
	from := p.from
	sc.mu.Unlock()
	reached, err := sc.spotCheck(sc.ctx, p, from, end)
	if err != nil && !errors.As(err, new(*verify.Alarm)) {
		sleepBeforeRetry(sc.ctx, failover.MaxScale)
	}
	sc.mu.Lock()
	if err == nil {
		p.from = reached
		return
	}
	err = sc.raiseIfAlarm(err)
	explained := errors.Is(err, ErrTampering) || errors.Is(err, ErrClock) || errors.Is(err, ErrNotEnrolled) || errors.Is(err, ErrStranded)
	if explained && sc.fatal == nil && time.Until(p.due) < 0 {
		sc.failAll(err) // rather than leave those who wait for it to time out
	}
}

// spotCheck replays a pick's first epochs between two sizes, or has it proved that they
// have expired. It returns the size that it got to.
func (sc *spotChecker) spotCheck(ctx context.Context, p *pick, from, to uint64) (uint64, error) {
	sc.mu.Lock()
	head := *sc.verifier.SignedHead()
	accepted := sc.verifier.Size()
	chosen := max(sc.verifier.Policy.Settings.Resume.Size, sc.session.chosenHead.Size)
	sc.mu.Unlock()
	if to > accepted { // an earlier run wrote down the pick, and crashed before its head was on disk
		return 0, errors.New("the head has yet to cover the pick")
	}
	var alarm *verify.Alarm
	request := &wire.Records{Range: wire.Range{From: from, To: to}, Head: head.Size()}
	x, err := callArchive(ctx, &sc.history, wire.CallExcerpt, request, func(x *proof.Excerpt) error {
		policy, err := sc.history.policyOf(ctx, &x.Base)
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
		return sc.horizonAfter(ctx, from)
	case errors.Is(err, ErrLostHistory) && from < chosen: // an administrator answers for those
		return chosen, nil
	case errors.Is(err, ErrLostHistory):
		return 0, ErrStranded
	case err != nil:
		return 0, err
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.spotChecked += uint64(len(x.Epochs))
	sc.sampler.weigh(x.Epochs)
	sc.observeProgress(p, replayBytes(x.Epochs), time.Now())
	sc.wakeWaiters()
	return from + uint64(len(x.Epochs)), nil
}

// horizonAfter has the servers prove a horizon beyond a size, and returns it. Its
// read moves the head and gives out no result, so an overdue pick does not hold it up.
func (sc *spotChecker) horizonAfter(ctx context.Context, size uint64) (horizon uint64, err error) {
	var head format.Head
	ask := func(attempt int) (codec.Value, error) {
		if attempt > 0 { // the horizon may have passed the head
			if _, err := sc.reader.sendAndAwaitRead(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}}); err != nil {
				return nil, err
			}
		}
		head = sc.head()
		return &wire.Range{From: 1, To: head.Size}, nil
	}
	_, err = callArchiveWith(ctx, &sc.history, wire.CallHorizon, ask, func(e *proof.Horizon) error {
		policy, err := sc.history.policyOf(ctx, &e.Header)
		if err != nil {
			return err
		}
		h, err := sc.history.checkHorizon(e, head, policy)
		if err != nil {
			return err
		}
		horizon = h.Size()
		return verify.CheckHistoryStart(size+1, horizon)
	})
	return horizon, err
}

// awaitPicks gives the open picks a moment to finish before the device closes, or
// its next run would have to wait for them. The mutex is held.
func (sc *spotChecker) awaitPicks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pickSlow)
	defer cancel()
	sc.await(ctx, func() bool { return len(sc.picks) == 0 || sc.picksWait })
}
