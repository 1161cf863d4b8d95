package reply

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// A Cursor is where a client stands, and so where its next reply starts.
type Cursor struct {
	Device      format.DeviceID
	Size        uint64 // of its accepted head
	NewestSize  uint64 // of that head or of its receipt, whichever is larger
	ReceiptSize uint64 // of its receipt, if that is known
	TallySize   uint64 // the size that its tally belongs to
	VectorSize  uint64 // the same for its vector
	// TakesBareCounter means that it goes on from its device's counter even if the structure with that is lost.
	TakesBareCounter bool

	hasLists        bool          // of all epochs from its accepted head to its newest
	vectorIsPinning bool          // that size has been found to be from after pins began
	vectorHeader    format.Header // the last that was looked up for that size
}

// A Receipt is one of a device's tickets. It has yet to be signed.
type Receipt struct {
	proof.Receipt
	PolicySince uint64 // the first size with its epoch's policy. It is of use only to a client that has accepted that
}

// Size returns that of the history which ends with the ticket.
func (r *Receipt) Size() uint64 { return r.Epoch + 1 }

// Vouched is a size of the history, and enough vouches for it or for larger ones. A head that the client trusts needs none.
type Vouched struct {
	Size    uint64
	Vouches []proof.VouchProof
}

// A Read is one whose ticket is in an epoch.
type Read struct {
	proof.ReadReceipt
	Queries []format.Query
	Hash    format.Hash // of its structure
	Late    bool        // it needs a state that holds its ticket
	Need    uint64      // a size from which on every state may answer it: see Replier.Need

	// Set by Reply.
	Answered bool
	Found    state.Answer // the answer to the first query
}

// A Save is a counted structure whose counter has been used.
type Save struct {
	Counter uint32
	Hash    format.Hash
}

// A Plan says how far a reply goes, and what it may answer.
type Plan struct {
	Jump *Vouched // nil, or beyond the cursor
	// KeepsFrom, unless 0, says that the jump is only for the reads. It is left out if the client's own state has this size or more, and answers them.
	KeepsFrom uint64
	ReplayTo  uint64 // a reply may stop short of this if it grows large
	// ReplayBytes, unless 0, is about how large that may be. It has at least one epoch.
	ReplayBytes int
	// Receipts are in order, and none is before the client's own. The last one that the new head allows is used.
	Receipts []*Receipt
	Reads    []*Read
	NewTally bool          // the client is to get one, if it has accepted a later head than that of its own
	Saves    []Save        // in the order of their counters
	Builder  *ProofBuilder // the reply is good until it is released
}

// jumpBytes of amendments leave a frame room for the rest of a reply.
const jumpBytes = wire.MaxFrame - 4<<20

// A Replier builds the replies to sessions. It is safe for concurrent use.
type Replier struct {
	db          *store.DB
	history     *tip.History
	past        *archive.Past
	tallyDeltas archive.Cache[tallySpan, format.TallyDelta]
}

// NewReplier returns that of a ledger.
func NewReplier(db *store.DB, history *tip.History, past *archive.Past) *Replier {
	return &Replier{db: db, history: history, past: past}
}

// overfill reports whether amendments are too many to jump over.
func (rp *Replier) overfill(amendments []format.Amendment) bool {
	return len(rp.history.EncodedAmendments(amendments)) > jumpBytes
}

// Reply builds the next reply for a client and moves its cursor. It answers as
// many of the plan's reads and first saves as the new head and a receipt cover. The caller
// signs the receipt, and the head if SignsHead says so.
func (rp *Replier) Reply(c *Cursor, plan Plan) (*proof.Reply, error) {
	defer plan.Builder.Clear() // a client that is slow to read must not keep old states alive
	c.NewestSize = max(c.NewestSize, c.Size)
	b := replyBuilder{db: rp.db, history: rp.history, past: rp.past, tallyDeltas: &rp.tallyDeltas, Reply: new(proof.Reply), old: *c, jumped: c.Size}
	if plan.Jump != nil && plan.KeepsFrom > 0 && b.mayKeepState(&plan) {
		b.keptFor = plan.Jump.Size
	} else if plan.Jump != nil {
		b.jumped, b.Reply.Vouches = plan.Jump.Size, plan.Jump.Vouches
	}
	if limits := rp.history.Limits(); b.jumped < limits.Horizon { // there is nothing older to replay
		b.jumped, b.Reply.Vouches, b.Attestations = limits.Horizon, nil, limits.Attestations
	}
	err := b.replay(plan.ReplayTo, plan.ReplayBytes)
	b.receipt = b.receiptAt(b.size(), plan.Receipts)
	err = cmp.Or(err, b.saves(plan.Saves), b.amendments())
	if len(b.Reply.Vouches) > 0 && rp.overfill(b.Reply.Amendments) { // replaying brings them a few at a time
		plan.ReplayTo = max(plan.ReplayTo, plan.Jump.Size)
		plan.Jump = nil
		return rp.Reply(c, plan)
	}
	if rp.overfill(b.Reply.Amendments) { // their epochs have expired or are lost, so the client must ask the archive for them
		b.Reply.Amendments = nil
	}
	if err == nil {
		err = cmp.Or(b.vector(c, plan.NewTally), b.headRegistry(plan.Builder), b.reads(&plan))
	}
	if err == nil {
		b.addReceipt(c)
		err = cmp.Or(b.window(c, &plan), b.headers(c), rp.db.Err())
	}
	c.Size = b.size()
	return b.Reply, err
}

// SignsHead reports whether a reply needs the signature of the head that it has moved a cursor to.
// That of a receipt further on will do, unless the client holds the head's vector.
func (rp *Replier) SignsHead(c *Cursor, r *proof.Reply) bool {
	switch {
	case c.Size == 1:
		return false
	case len(r.Epochs)+len(r.Vector) > 0:
		return true
	case len(r.Steps) == 0:
		return false
	case c.NewestSize == c.Size:
		return true
	}
	if c.vectorHeader.Size() != c.VectorSize {
		c.vectorHeader, _ = rp.past.Header(c.VectorSize - 1) // it may have expired
	}
	return !c.vectorHeader.Pinning || c.vectorHeader.Vector == r.Steps[len(r.Steps)-1].Header.Vector
}

type replyBuilder struct {
	*proof.Reply
	db          *store.DB
	history     *tip.History
	past        *archive.Past
	tallyDeltas *archive.Cache[tallySpan, format.TallyDelta]

	old         Cursor
	jumped      uint64   // the size after the jump
	keptFor     uint64   // the size that it has not jumped to, because no read would have another answer there
	named       []uint64 // the epochs that answers refer to
	wantVector  bool
	receipt     *Receipt // that answers may rest on, or nil
	usesReceipt bool
}

func (b *replyBuilder) size() uint64 { return b.jumped + uint64(len(b.Epochs)) }

// MaxReplayBytes is for a voucher that is fast and far behind. It keeps all cores of such a one at work.
const MaxReplayBytes = 4 * archive.MessageBytes

// replay adds epochs up to a size, until they have some bytes. Only the first message's worth may pass
// that, by its last epoch, since a frame has no room for the largest epoch beside more.
func (b *replyBuilder) replay(to uint64, wanted int) (err error) {
	if wanted == 0 || wanted > archive.MessageBytes && b.jumped != b.old.Size { // a jump may bring many amendments
		wanted = archive.MessageBytes
	}
	b.Epochs, err = b.past.Replays(b.jumped, to)
	bytes := 0
	for i := 0; i < len(b.Epochs) && err == nil; i++ {
		if bytes += epoch.ReplaySize(&b.Epochs[i]); bytes >= wanted {
			b.Epochs = b.Epochs[:i+1]
		}
	}
	for bytes >= archive.MessageBytes && b.size() < to && len(b.Epochs) < proof.MaxEpochs && b.history.Recent(b.size()) {
		e, err := b.past.Replay(b.size())
		if err != nil {
			break // the next reply will report it
		}
		if bytes += epoch.ReplaySize(e); bytes > min(wanted, MaxReplayBytes) {
			break
		}
		b.Epochs = append(b.Epochs, *e)
	}
	b.wantVector = slices.ContainsFunc(b.Epochs, func(e proof.Epoch) bool { return len(e.Counted) > 0 })
	return err
}

// receiptAt returns the last one that is of use to a client which has accepted some size, or nil.
func (b *replyBuilder) receiptAt(size uint64, receipts []*Receipt) *Receipt {
	for _, r := range slices.Backward(receipts) {
		if r.PolicySince > size {
			continue
		}
		if policy := b.history.Tip().State.Policy; policy.NumberAt(r.Size()) == policy.NumberAt(size) && r.Size() >= b.history.Horizon() {
			return r
		}
		break
	}
	return nil
}

// sendsReceipt is false if the client has one of that epoch already, which may be for another of its tickets.
func (b *replyBuilder) sendsReceipt() bool {
	return b.usesReceipt && b.receipt.Size() != b.old.ReceiptSize
}

// addReceipt adds the one that the answers rest on, unless the client has it.
func (b *replyBuilder) addReceipt(c *Cursor) {
	if b.sendsReceipt() {
		b.Reply.Receipt = new(b.receipt.Receipt)
		b.named = append(b.named, b.receipt.Epoch)
		c.ReceiptSize = b.receipt.Epoch + 1
	}
}

func (b *replyBuilder) saves(saves []Save) error {
	for _, save := range saves {
		e, i, err := b.past.Find(b.old.Device, save.Counter)
		if errors.Is(err, store.ErrLost) && b.old.TakesBareCounter {
			return b.latest()
		}
		if errors.Is(err, pebble.ErrNotFound) || errors.Is(err, archive.ErrColdLost) || errors.Is(err, archive.ErrLeftOut) {
			return b.pruned(save.Counter)
		}
		if err != nil || e.Size() > b.size() {
			return err
		}
		n := &e.Counted[i]
		if format.CountedLeaf(save.Hash, n.Structure.Signature, n.Result) != e.List[0][i] {
			return b.displaced(save.Counter, e, i)
		}
		isPlain := n.Structure.IsPlainSeal()
		if !isPlain {
			if b.receipt == nil || e.Size() > b.receipt.Size() {
				return nil
			}
			b.usesReceipt = true
		}
		b.wantVector = b.wantVector || isPlain || len(b.history.Tip().State.Policy.Devices) <= format.SmallTeam
		b.named = append(b.named, e.Header.Number)
		b.Saves = append(b.Saves, proof.SaveReceipt{
			Counter: save.Counter, Epoch: e.Header.Number, Result: n.Result, Inclusion: e.List.Prove(format.InclusionProof{}, i),
		})
	}
	return nil
}

// Cost estimates the size of the answer to some queries, in single lookups.
func Cost(queries []format.Query) (cost int) {
	for i := range queries {
		cost += 1 + int(queries[i].Limit)/32 + len(queries[i].Update.Changes)/4 + len(queries[i].Quotas) + len(queries[i].Known)/32
	}
	return cost
}

// headRegistry shows the records that the client checks at its new head.
func (b *replyBuilder) headRegistry(builder *ProofBuilder) error {
	declarations := b.newDeclarations()
	if b.Latest == nil && declarations == 0 {
		return nil
	}
	v, err := b.past.View(b.size())
	if err != nil {
		return err
	}
	defer builder.Clear()
	if b.Latest != nil {
		v.Device(&builder.walk, b.old.Device)
	}
	if declarations > 0 {
		v.Copies(&builder.walk)
	}
	b.HeadRegistry = builder.witness(v.Registry)
	return builder.walk.Err()
}

// reads answers as many as there is room for, from the accepted state, or from the receipt's if that is earlier.
func (b *replyBuilder) reads(plan *Plan) error {
	room := readsCost - ReplySize(b.Reply)
	if b.receipt == nil || room <= 0 || !slices.ContainsFunc(plan.Reads, b.answers) {
		return nil
	}
	shown := min(b.size(), b.receipt.Size())
	v, err := b.past.View(shown)
	if err != nil {
		return err
	}
	b.usesReceipt = true
	b.named = append(b.named, shown-1)
	w, lookups := &plan.Builder.walk, 0
	for _, r := range plan.Reads {
		if w.Cost() >= room || lookups >= proof.MaxAnswers/2 {
			break
		}
		if !b.answers(r) {
			continue
		}
		lookups += 1 + Cost(r.Queries)
		r.Found = v.VisitAll(w, r.Queries)
		r.Answered = true
		if r.Found.More {
			b.past.KeepView(v) // the next page will be asked for
		}
		place := r.ReadReceipt
		if b.sendsReceipt() && r.Epoch == b.receipt.Epoch && r.Hash == b.receipt.Hash {
			place.Ticket = format.InclusionProof{} // the receipt shows it
		}
		b.Reads = append(b.Reads, place)
		b.named = append(b.named, r.Epoch)
	}
	b.Files, b.Registry = plan.Builder.witness(v.Files), plan.Builder.witness(v.Registry)
	return w.Err()
}

// headers leads the client to the end of the jump, and shows it every epoch that an answer names.
func (b *replyBuilder) headers(c *Cursor) error {
	if b.jumped > b.old.Size {
		b.named = append(b.named, b.jumped-1)
	}
	slices.Sort(b.named)
	at := b.old.NewestSize
	if b.Tally == nil { // the summaries leave no gap
		at = c.NewestSize
	}
	for _, number := range slices.Compact(b.named) {
		isPassed := b.old.Size <= number && number < b.jumped
		isStep := isPassed && (number < c.TallySize || number == b.jumped-1)
		isReplayed := b.jumped <= number && number < b.size()
		isKept := number+1 == c.ReceiptSize && b.Reply.Receipt == nil
		if !isStep && (isReplayed || isKept || number+1 == b.size()) {
			continue
		}
		h, err := b.past.Header(number)
		switch {
		case err != nil:
			return err
		case isStep:
			b.Steps = append(b.Steps, proof.Step{Gap: b.history.ConsistencyPath(at, number), Header: h})
			at = max(at, number+1)
		case number >= c.TallySize:
			b.Headers = append(b.Headers, h)
		default:
			b.OldHeaders = append(b.OldHeaders, proof.HeaderProof{Before: b.history.Frontier(number), Header: h, After: b.history.ConsistencyPath(number+1, b.size())})
		}
	}
	return nil
}

// amendments adds those that the jump passes over. A client that enters a generation needs the vector too, for its notes.
func (b *replyBuilder) amendments() error {
	if b.jumped == b.old.Size {
		return nil
	}
	policy := b.history.Tip().State.Policy
	b.Reply.Amendments = b.history.Amendments(policy.NumberAt(b.old.Size)+1, policy.NumberAt(b.jumped)+1)
	needsVector := func(a format.Amendment) bool {
		return a.Settings != nil && a.Settings.Generation > 0
	}
	b.wantVector = b.wantVector || slices.ContainsFunc(b.Reply.Amendments, needsVector)
	return nil
}

// leavesOldVector reports whether the client gets a receipt or epochs while its vector may be from before pins.
func (b *replyBuilder) leavesOldVector(c *Cursor) bool {
	if c.vectorIsPinning || b.receipt == nil && len(b.Epochs) == 0 {
		return false
	}
	h, err := b.history.WarmHeader(b.old.VectorSize - 1)
	c.vectorIsPinning = err == nil && h.Pinning
	return !c.vectorIsPinning
}

func (b *replyBuilder) vector(c *Cursor, isTallyDue bool) error {
	// Once a new tally has passed a colleague's pin, only the vector can show his seal.
	showsSeals := len(b.history.Tip().State.Policy.Devices) <= format.SmallTeam && b.wantsTally(isTallyDue)
	if !b.wantVector && !showsSeals && !b.leavesOldVector(c) {
		return nil
	}
	c.VectorSize = b.size()
	var recent bool
	if b.Vector, recent = b.history.VectorDelta(b.old.VectorSize, b.jumped); recent || b.old.VectorSize == b.jumped {
		return nil
	}
	v, err := b.past.View(b.jumped)
	if err == nil {
		b.Vector, b.FullVector = v.Vector.Delta(), true
	}
	return err
}

// readsCost is the size at which a reply takes no further read.
const readsCost = 4 << 20

// ReplySize returns about how many bytes the large parts of a reply take.
func ReplySize(r *proof.Reply) int {
	size := len(r.Files) + len(r.Registry) + len(r.HeadRegistry) + len(r.Vector) + summaryBytes*(len(r.Summaries)+len(r.Leaves))
	for i := range r.Epochs {
		size += epoch.ReplaySize(&r.Epochs[i])
	}
	if r.Latest != nil {
		size += state.StructureSize(r.Latest)
	}
	if r.Competing != nil {
		size += state.StructureSize(&r.Competing.Structure)
	}
	return size
}
