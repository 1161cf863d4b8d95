package reply

import "slices"

const (
	// MaxLag is how far the state that answers a read may be behind its ticket.
	MaxLag = 512
	// A client that keeps its state checks no vouch. But it is sent every list, and both sides hold each read against all
	// of them. So it keeps a state for up to keptEpochs, whose lists take up to keptBytes.
	keptEpochs, keptBytes = 256, 8 << 10
)

// Need returns the smallest state that may answer a read, but none below a size unless that is beyond its ticket.
func (rp *Replier) Need(r *Read, least uint64) uint64 {
	if r.Late || least > r.Epoch {
		return r.Epoch + 1
	}
	need := rp.history.Touches().Untouched(max(least, r.Epoch-min(r.Epoch, MaxLag)), r.Epoch, r.Queries)
	if !rp.history.Recent(need) { // a state that has left memory can take seconds to rebuild
		return r.Epoch + 1
	}
	return need
}

// answers reports whether the reply's head and receipt are fresh enough for a read.
func (b *replyBuilder) answers(r *Read) bool {
	return r.Epoch <= b.receipt.Epoch && r.Need <= max(b.size(), b.keptFor)
}

// mayKeepState reports whether the client's own state answers all the reads that the end of the plan's jump would, at less cost.
func (b *replyBuilder) mayKeepState(plan *Plan) bool {
	own, receipt := b.old.Size, b.receiptAt(plan.Jump.Size, plan.Receipts)
	if receipt == nil || own < max(plan.KeepsFrom, receipt.PolicySince, b.history.Horizon()) || !b.history.Recent(own) {
		return false
	}
	touches := b.history.Touches()
	if receipt.Size() > own+keptEpochs || touches.Bytes(own, receipt.Size()) > keptBytes {
		return false
	}
	needsJump := func(r *Read) bool {
		isHelped := own < r.Need && r.Need <= plan.Jump.Size
		return isHelped && (r.Need > r.Epoch || touches.Untouched(own, r.Need, r.Queries) > own)
	}
	return !slices.ContainsFunc(plan.Reads, needsJump)
}
