package node

import (
	"bytes"
	"errors"
	"os"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// The log's entries name no head. So a node writes the head down beside its ledger, and
// if it loses the ledger, can still tell its own history from one that was given up.
const lastHeadFile = "head"

// writeLastHead is called as l writes a checkpoint, and so before the log can drop the entries in that.
// A failure does not hold the checkpoint up. It leaves no head, as an old one may be part of several histories.
func (r *replica) writeLastHead(l *ledger.Ledger) {
	head := l.Head(l.Tip().Size())
	if l.Err() != nil || r.hasLostLedger() {
		return
	}
	path := r.node.path(lastHeadFile)
	if err := durable.WriteFile(path, encodeLastHead(head)); err != nil {
		r.node.config.Logger.Warn("cannot write down the ledger's head", "error", errors.Join(err, os.RemoveAll(path)))
	}
}

// encodeLastHead writes the head twice, so that damage is not taken for another history.
func encodeLastHead(head format.Head) []byte { return codec.Append(codec.Encode(&head), &head) }

// hasLostLedger reports whether the log does not go on from the node's ledger.
func (r *replica) hasLostLedger() bool {
	log := r.log.Load() // which is nil while the log is being opened
	return log != nil && r.Durable() < log.Base()
}

// lostHead returns the last head of the ledger that the node has lost, if it has.
func (r *replica) lostHead() (head format.Head, known bool) {
	if !r.hasLostLedger() {
		return head, false
	}
	return r.node.lastHead()
}

// lastHead returns what writeLastHead has written, if that can be read.
func (n *Node) lastHead() (head format.Head, known bool) {
	data, err := os.ReadFile(n.path(lastHeadFile))
	if err != nil || codec.Decode(data[:len(data)/2], &head) != nil {
		return head, false
	}
	return head, bytes.Equal(data, encodeLastHead(head))
}

// knowsLostHead reports whether extend has anything to compare for a node that has lost its ledger.
func (r *replica) knowsLostHead() bool {
	_, known := r.lostHead()
	return known || r.setAsideHasHead()
}

var errTooShort = errors.New("that ledger is shorter than the one that this node has lost, so their histories cannot be compared; " +
	"if no node catches up, stop those whose history was given up, and add --trust-disk here")

// checkLostHead returns an error unless l may replace the ledger that the node has lost, if it has.
func (r *replica) checkLostHead(l *ledger.Ledger) error {
	head, known := r.lostHead()
	switch config := r.node.config; {
	case !known:
	case l.Contains(head):
		return nil
	case head.Size <= l.Tip().Size():
		return raftlog.ErrOtherHistory
	case config.TrustDisk:
	case len(config.Lost) == 0: // a leader will bring that ledger up to date
		return errTooShort
	case !r.setAsideHasHead():
		return errTooShort
	}
	if r.setAsideContradicts(l) {
		return raftlog.ErrOtherHistory
	}
	return nil
}
