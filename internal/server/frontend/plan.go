package frontend

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// A pendingReply is what a reply is made from, outside any mutex.
type pendingReply struct {
	reply.Plan
	cursor    reply.Cursor
	reads     []*read // those in the plan, and once the reply is built those that it answers
	releaseTo uint64

	startsFrom uint64 // the size of the first state that it needs, or 0 if that is the tip's
	isVouching bool   // everybody waits for that state
}

// plan decides how far the next reply goes, and what it may answer. It reports false if none is due.
func (o *owed) plan(next *pendingReply, now time.Time) bool {
	v := o.lock()
	defer o.mu.Unlock()
	if o.dropStaleReceipts(v); !o.isDue(v) {
		return false
	}
	*next = pendingReply{cursor: o.cursor, releaseTo: o.releaseTo, startsFrom: o.cursor.Size}
	if o.jumps(v) {
		next.Jump, next.startsFrom = v.vouched, v.vouched.Size
		if o.reach(v) == o.trustedSize {
			next.Jump = &reply.Vouched{Size: o.trustedSize}
		}
	}
	next.isVouching = next.startsFrom == v.vouched.Size || o.seat != noSeat
	if next.startsFrom >= v.tip.Size() {
		next.startsFrom = 0
	}
	if o.shouldReplay(v) {
		next.ReplayTo, next.ReplayBytes = v.tip.Size(), cmp.Or(o.replayBytes, leastRation)
		if need, _ := o.neededSizes(); need > 0 && need < v.policySince { // its receipt is of no use beyond the amendment
			next.ReplayTo = need
		}
	}
	isTallyOld := now.Sub(o.talliedAt) > tallyEvery(o.cursor.Device, len(v.tip.State.Policy.Devices))
	next.NewTally = isTallyOld || o.cursor.TallySize < o.tallyFrom
	o.addOperations(next)
	answersSave := len(o.saves) > 0 && o.saves[0].size <= o.reach(v)
	if onlyReads := !answersSave && next.ReplayTo == 0 && !next.NewTally && o.releaseTo == 0; onlyReads {
		next.KeepsFrom = v.oldestShown
	}
	return true
}

func (o *owed) addOperations(next *pendingReply) {
	next.Receipts = o.receipts
	next.reads = slices.Clone(o.reads[:min(len(o.reads), proof.MaxAnswers/2)])
	next.Reads = make([]*reply.Read, len(next.reads))
	for i, r := range next.reads {
		next.Reads[i] = &r.Read
		next.NewTally = next.NewTally || r.request.Countersign > 0
	}
	for i := range o.saves {
		next.Saves = append(next.Saves, o.saves[i].Save)
	}
}

// tallyEvery returns how old a client's tally may grow. Its spot checks tell from that how many devices are at work.
// In a large team it differs by device, or all that began together would be due together.
func tallyEvery(device format.DeviceID, devices int) time.Duration {
	if devices <= 256 {
		return 2 * time.Second
	}
	return 30*time.Second + time.Duration(device%300)*time.Second/10
}

// settle takes off what a reply answers, whose saves took some bytes. It reports whether another reply is due.
func (o *owed) settle(done *pendingReply, sent *wire.Reply, savesBytes int, now time.Time) (isDue bool) {
	v := o.lock()
	defer o.mu.Unlock()
	if o.isClosed {
		return false
	}
	if done.cursor.NewestSize > o.cursor.NewestSize {
		o.movedAt = now
	}
	if done.cursor.TallySize > o.cursor.TallySize {
		o.talliedAt = now
	}
	o.cursor, o.lastSent = done.cursor, now
	bytes := savesBytes
	for _, r := range done.reads {
		bytes += r.size
	}
	o.account(-bytes, -len(done.reads))
	o.reads = slices.DeleteFunc(o.reads, func(r *read) bool { return r.Answered })
	o.saves = o.saves[len(sent.Saves):]
	o.openSaves -= len(sent.Saves)
	for len(o.receipts) > 0 && o.receipts[0].Epoch+1 < o.cursor.ReceiptSize {
		o.receipts = o.receipts[1:]
	}
	if sent.Release {
		o.releaseTo = 0
	}
	_, wanted := o.neededSizes()
	if len(sent.Saves)+len(sent.Epochs) > 0 || o.openSaves == 0 && wanted <= o.reach(v) {
		o.waitingSince = now // other reads are answered whether or not vouches come
	}
	o.noteWaiting(now)
	return o.isDue(v)
}
