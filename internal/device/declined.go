package device

import (
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// maxDeclinedWait is the longest that a node's word can make the device wait before it asks again.
const maxDeclinedWait = time.Second

// declined is what a busy node has dropped, and will be sent again on the same session.
// None of it counts as an answer, so a node that keeps declining is given up like one that stalls.
type declined struct {
	retry   *time.Timer // nil unless something waits
	reads   map[uint64]bool
	counted bool // the node ignores counted structures until the first that it dropped comes again
}

// hearDeclined is called with the mutex held.
func (se *session) hearDeclined(conn *wire.Conn, d *wire.Declined) {
	if conn != se.conn {
		return
	}
	se.watch.LastHeard = time.Now()
	se.config.Logger.Debug("a node is busy", "node", se.addr, "detail", d.Detail)
	if se.declined.retry == nil {
		wait := min(time.Duration(d.Milliseconds+1)*time.Millisecond, maxDeclinedWait)
		wait = wait/2 + rand.N(wait+1) // or all of a node's clients would come back together
		se.declined = declined{reads: map[uint64]bool{}, retry: time.AfterFunc(wait, func() { se.retryDeclined(conn) })}
		se.reader.batcher.HoldFor(wait)
	}
	for _, id := range d.Reads {
		if se.reader.reads[id] != nil {
			se.declined.reads[id] = true
		}
	}
	sent := se.pipeline.inFlight[:se.pipeline.sent]
	if i := slices.IndexFunc(sent, func(f *signedOp) bool { return f.op.Counter == d.Counter }); i >= 0 {
		se.pipeline.sent = i
		se.declined.counted = true
	}
}

func (se *session) retryDeclined(conn *wire.Conn) {
	se.mu.Lock()
	defer se.mu.Unlock()
	if conn != se.conn {
		return
	}
	var wanted []uint64
	for id := range se.declined.reads {
		if se.reader.reads[id] != nil && !se.reader.dropIfAbandoned(id) {
			wanted = append(wanted, id)
		}
	}
	se.declined = declined{}
	se.reader.resendReads(conn, wanted)
	se.pipeline.push()
}
