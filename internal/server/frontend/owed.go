package frontend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/admit"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// owed is what a session owes its client, and where that client stands. It decides when a reply is due, and what goes into it.
//
// Every answer rests on a receipt, and comes from a state that the client has accepted. A save has its ticket in its own epoch,
// and waits until that is vouched for. A read waits only for the last epoch before its ticket whose touch list meets it,
// which most often has been vouched for already.
//
// It is safe for concurrent use, and takes no other mutex of the frontend's. Methods that take an outlook need its own to be held.
type owed struct {
	// These are set before it is used.
	outlook     *atomic.Pointer[outlook]
	limits      *admit.User
	noVouches   bool
	trustedSize uint64 // of a head that the client accepts with no vouch, or 0
	tallyFrom   uint64 // the client lacks a tally until it has one of this size

	mu          sync.Mutex
	cursor      reply.Cursor
	reads       []*read          // those whose tickets are in the history, in the order of their Need
	saves       []appliedSave    // in order
	receipts    []*reply.Receipt // that may still answer something, in order
	reticketing bool             // see review
	releaseTo   uint64           // if not 0, the client must be led to this size, and asked for a release
	soloTo      uint64           // it replays by itself until its head is this large
	seat        seatState
	replayBytes int // see setSeat

	openReads, openSaves int  // ordered or not
	bufferedBytes        int  // the memory that they take
	isArriving           bool // a large request is on its way in
	isListed             bool // among the busy sessions
	isClosed             bool

	roundTrip    time.Duration // the shortest that has been seen
	movedAt      time.Time     // when a reply last gave it a newer head
	talliedAt    time.Time     // when its tally last moved
	lastSent     time.Time
	isWaiting    bool      // for the answer to something that is ordered
	waitingSince time.Time // when that began, or last advanced
}

type appliedSave struct {
	reply.Save
	size         uint64 // of a history that holds its counter
	needsReceipt bool
}

// A seatState says whether a client is an active voucher.
type seatState uint8

const (
	noSeat   seatState = iota
	seatFull           // it has enough to replay
	seatOpen
)

func (o *owed) lock() *outlook {
	o.mu.Lock()
	return o.outlook.Load()
}

// open counts requests that now await answers. If it reports true, the caller must list the session among the busy.
func (o *owed) open(bytes, reads, saves int, now time.Time) (mustList bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	mustList = o.begin(now)
	o.account(bytes, reads)
	o.openSaves += saves
	return mustList
}

// setArriving is open for a request that is still on its way in, or with false ends that.
func (o *owed) setArriving(isArriving bool, now time.Time) (mustList bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	mustList = isArriving && o.begin(now)
	o.isArriving = isArriving
	return mustList
}

func (o *owed) begin(now time.Time) (mustList bool) {
	if o.isIdle() {
		o.lastSent = now
	}
	mustList, o.isListed = !o.isListed, true
	return mustList
}

func (o *owed) isIdle() bool { return o.isClosed || o.openReads+o.openSaves == 0 && !o.isArriving }

func (o *owed) account(bytes, reads int) {
	o.bufferedBytes += bytes
	o.openReads += reads
	o.limits.Hold(bytes, reads)
}

// hasRoomFor reports whether the client may have some more reads open.
func (o *owed) hasRoomFor(reads, bytes int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.openReads+reads <= wire.MaxReads && o.limits.HasRoom(bytes)
}

// withdraw forgets reads that are open, but not yet among the ordered.
func (o *owed) withdraw(reads []read) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.isClosed {
		o.account(-len(reads)*reads[0].size, -len(reads))
	}
}

// close gives back the user's room.
func (o *owed) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.account(-o.bufferedBytes, -o.openReads)
	o.isClosed, o.isWaiting = true, false
}

// isBusy reports whether the client awaits any answer.
func (o *owed) isBusy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.isIdle()
}

// tick reports whether a listed session stays so, and whether its client is now to be told that the node lives.
func (o *owed) tick(now time.Time) (isListed, needsHeartbeat bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isListed = !o.isIdle()
	if needsHeartbeat = o.isListed && now.Sub(o.lastSent) > wire.HeartbeatEvery; needsHeartbeat {
		o.lastSent = now
	}
	return o.isListed, needsHeartbeat
}

// noteRoundTrip is called for a frame that names a size of the history. If the client knows that
// only from the last reply, the time since is no less than a round trip.
func (o *owed) noteRoundTrip(size uint64, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if size >= o.cursor.NewestSize && now.After(o.movedAt) {
		o.roundTrip = min(o.roundTrip, now.Sub(o.movedAt))
	}
}

// A standing is how a client stood a moment ago.
type standing struct {
	newestSize   uint64
	roundTrip    time.Duration
	isWaiting    bool
	waitingSince time.Time
}

func (o *owed) standing() standing {
	o.mu.Lock()
	defer o.mu.Unlock()
	return standing{o.cursor.NewestSize, o.roundTrip, o.isWaiting, o.waitingSince}
}

// setSeat is also told about how many bytes of replays the next reply may have. Below 0, it may have none.
func (o *owed) setSeat(seat seatState, replayBytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seat, o.replayBytes = seat, replayBytes
}

// ticketOrdered takes the place of one of the session's tickets.
func (o *owed) ticketOrdered(t *ticket, e *epoch.Epoch, replier *reply.Replier, proposed, now time.Time) {
	v := o.lock()
	defer o.mu.Unlock()
	if t.kind == ticketAgain {
		o.reticketing = false
	}
	for i := range t.reads {
		r := &t.reads[i]
		r.proposed, r.ordered = proposed, now
		r.Epoch, r.Ticket = e.Header.Number, t.place
		r.Need = r.Epoch + 1 // a client that takes no vouches believes no list either
		if !o.noVouches {    // whether a state from before its reach would do is found out with the reply
			r.Need = replier.Need(&r.Read, max(o.reach(v), v.oldestShown))
		}
		at := len(o.reads)
		for at > 0 && o.reads[at-1].Need > r.Need {
			at--
		}
		o.reads = slices.Insert(o.reads, at, r)
	}
	if !o.noteWaiting(now) {
		return
	}
	if n := len(o.receipts); n == 0 || o.receipts[n-1].Epoch < e.Header.Number {
		receipt := proof.Receipt{Epoch: e.Header.Number, Hash: t.hash, Ticket: t.place}
		o.receipts = append(o.receipts, &reply.Receipt{Receipt: receipt, PolicySince: v.policySince})
	}
}

func (o *owed) saveApplied(save appliedSave, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.saves = append(o.saves, save)
	o.noteWaiting(now)
}

// demandRelease has the client shown a head of at least a size, and asked to release it.
func (o *owed) demandRelease(size uint64, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.releaseTo = max(o.releaseTo, size)
	o.noteWaiting(now)
}

// dropDemand undoes that, unless a larger size has been demanded.
func (o *owed) dropDemand(size uint64, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.releaseTo == size {
		o.releaseTo = 0
	}
	o.noteWaiting(now)
}

// noteWaiting reports whether anything is ordered, and not yet answered.
func (o *owed) noteWaiting(now time.Time) bool {
	if o.isClosed || len(o.reads)+len(o.saves) == 0 && o.releaseTo == 0 {
		o.receipts, o.isWaiting = nil, false
		return false
	}
	if !o.isWaiting {
		o.isWaiting, o.waitingSince = true, now
	}
	return true
}

// A review says what a session needs of the frontend.
type review struct {
	isWaiting, isDue bool
	// reticket, unless nil, is an operation whose ticket has gone stale, or was ordered for an earlier session. It must be given another.
	reticket *format.Hash
}

// review is called whenever the outlook has changed. A client that is on its own is to replay what it needs.
func (o *owed) review(isOnItsOwn bool) (r review) {
	v := o.lock()
	defer o.mu.Unlock()
	if r.isWaiting = o.isWaiting; r.isWaiting {
		o.dropStaleReceipts(v)
		if hash, isAny := o.uncovered(); isAny && !o.reticketing {
			o.reticketing = true
			r.reticket = new(hash)
		}
		noVouchIsDue := o.reach(v) >= v.due
		if o.noVouches || noVouchIsDue || isOnItsOwn {
			_, o.soloTo = o.neededSizes()
		}
	}
	r.isDue = o.isDue(v)
	return r
}

// startSoloReplay has the client replay what it needs, if it has waited for vouches since before some time.
func (o *owed) startSoloReplay(before time.Time) bool {
	v := o.lock()
	defer o.mu.Unlock()
	_, wanted := o.neededSizes()
	if o.shouldReplay(v) || wanted <= o.reach(v) || !o.waitingSince.Before(before) {
		return false
	}
	o.soloTo = wanted
	return true
}

// reach returns the size that the client can accept without replaying.
func (o *owed) reach(v *outlook) uint64 {
	if o.noVouches {
		return max(o.cursor.Size, o.trustedSize)
	}
	return max(o.cursor.Size, o.trustedSize, v.vouched.Size)
}

func (o *owed) shouldReplay(v *outlook) bool {
	return o.reach(v) < o.soloTo && o.replayBytes >= 0 || o.seat == seatOpen && v.due > o.reach(v)
}

func (o *owed) isDue(v *outlook) bool {
	need, _ := o.neededSizes()
	return need > 0 && need <= o.reach(v) || o.shouldReplay(v)
}

// jumps reports whether the next reply starts from the vouched head.
func (o *owed) jumps(v *outlook) bool {
	_, wanted := o.neededSizes()
	return o.reach(v) > o.cursor.Size && (wanted > o.cursor.Size || o.shouldReplay(v))
}

// dropStaleReceipts forgets those whose policy the client will have left behind, or whose state has expired.
func (o *owed) dropStaleReceipts(v *outlook) {
	policy := v.tip.State.Policy
	for len(o.receipts) > 0 {
		size := o.receipts[0].Size()
		isOutdated := size < v.policySince && policy.NumberAt(size) < policy.NumberAt(o.reach(v))
		if !isOutdated && size >= v.horizon {
			return
		}
		o.receipts = o.receipts[1:]
	}
}

// uncovered returns the hash of an operation that is ordered, and that no receipt covers.
func (o *owed) uncovered() (hash format.Hash, isAny bool) {
	var covered uint64
	if n := len(o.receipts); n > 0 {
		covered = o.receipts[n-1].Size()
	} else if len(o.reads) > 0 {
		return o.reads[0].Hash, true
	}
	for i := range o.saves {
		if save := &o.saves[i]; save.size > covered && save.needsReceipt {
			return save.Hash, true
		}
	}
	return hash, false
}

// sizeFor returns the head that the client must accept to be shown a state of some size, with a receipt for an epoch. It is 0 while there is none.
func (o *owed) sizeFor(state, ticketed uint64) uint64 {
	for _, r := range o.receipts {
		if r.Epoch >= ticketed {
			return max(state, r.PolicySince)
		}
	}
	return 0
}

// neededSizes returns the smallest head that the client must accept to be answered anything, and
// the one for its first save and all its reads. Both are 0 if nothing can be answered yet.
func (o *owed) neededSizes() (least, most uint64) {
	need := func(head uint64) {
		if head > 0 && (least == 0 || head < least) {
			least = head
		}
		most = max(most, head)
	}
	if n := len(o.reads); n > 0 {
		need(o.sizeFor(o.reads[0].Need, o.reads[0].Epoch))
		need(o.sizeFor(o.reads[n-1].Need, o.reads[n-1].Epoch))
	}
	if len(o.saves) > 0 {
		if save := &o.saves[0]; save.needsReceipt {
			need(o.sizeFor(save.size, save.size-1))
		} else {
			need(save.size)
		}
	}
	switch {
	case o.releaseTo > o.cursor.NewestSize:
		need(o.releaseTo)
	case o.releaseTo > 0:
		need(o.cursor.Size)
	}
	return least, most
}
