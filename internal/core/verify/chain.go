package verify

import (
	"bytes"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Chain is what a client has been shown of a protected directory. Vouches
// count for nothing there: a writer must have signed the directory's hash, in a
// link that continues this chain.
//
// Nor can a link be held back. It signs its writer's view, and that must hold the
// ticket of every read that finished on the shorter chain: so those reads began
// before the link existed. Honest servers can always meet that, since the view is
// newer than the writer's turn, and a read waits for a turn that is older than its
// ticket. A turn itself is never believed. A false one can only stall a read, and
// to hide a true one leads to the alarm.
type Chain struct {
	Rule        format.RuleID
	Length      uint32
	Tip         format.Hash // of the last link, or zeros
	MinViewSize uint64      // the history of this size holds the ticket of each read that ended at Tip
}

func (n *Chain) Code(c *codec.Coder) {
	codec.Uint(c, &n.Rule)
	codec.Uint(c, &n.Length)
	n.Tip.Code(c)
	codec.Uint(c, &n.MinViewSize)
}

func (p *Progress) chain(r format.RuleID) int {
	return slices.IndexFunc(p.Chains, func(n Chain) bool { return n.Rule == r })
}

// withLinks adds a query for the new links of each known chain that is touched.
// Asking about a directory above one touches it too: the answer holds a hash of
// all that is below. But it waits for no turn, or a writer could stall people who
// have no business in its directory.
func (c *Client) withLinks(queries []format.Query) []format.Query {
	all := slices.Clip(queries)
	for _, known := range c.Chains {
		rule := &c.Policy.Rules[known.Rule]
		touches := func(q format.Query) bool { return q.Path.Within(rule.Path) || rule.Path.Within(q.Path) }
		if !rule.Removed && slices.ContainsFunc(queries, touches) {
			all = append(all, format.Query{Kind: format.ChainLinks, Path: rule.Path, Since: known.Length, Limit: uint16(format.MaxPage / len(c.Chains))})
		}
	}
	return all
}

// leadsToRules reports whether an answer shows a directory wherever the way to
// a rule goes, as apply ensures. Otherwise a symlink above a protected directory
// could divert whoever walks there name by name.
func leadsToRules(p *state.Policy, q *format.Query, f *state.Answer) bool {
	onward, pinned := p.Pinned(q.Path)
	if !pinned {
		return true
	}
	if f.Status != format.OK || f.Entry.Kind != format.Dir {
		return false
	}
	for tag := range onward {
		i, listed := slices.BinarySearchFunc(f.Children, tag, func(c state.DirEntry, t format.Tag) int { return bytes.Compare(c.Tag[:], t[:]) })
		onPage := q.Kind == format.List && (q.After == nil || bytes.Compare(tag[:], q.After[:]) > 0) && (i < len(f.Children) || !f.More)
		// Nor may a symlink have the name too.
		if slices.ContainsFunc(f.Children, func(c state.DirEntry) bool { return c.Tag == tag.File() }) {
			return false
		}
		if onPage && (!listed || f.Children[i].Decode(new(format.Entry)).Kind != format.Dir) {
			return false
		}
	}
	return true
}

// allLinks reports whether an answer has every link that was asked for. If not,
// asking again would never end.
func allLinks(q *format.Query, f *state.Answer) bool {
	next := q.Since + 1
	for _, l := range f.Links {
		if l.Length != next {
			return false
		}
		next++
	}
	length, _ := tipOf(f)
	return q.Kind != format.ChainLinks || f.More || next > length
}

// followChains checks what a read found in protected directories, and says in
// it what else must be done before it can finish.
func (k *check) followChains(op *Op, read *ReadResult) error {
	queries, found := op.queries(), read.Answers
	counted := k.VectorCheckpoint.Vector
	if k.VectorCheckpoint.Size() > k.Shown() {
		counted = op.vector // the state holds the read's ticket, so it is newer than this
	}
	// Backwards, for the query that brings the links comes last.
	for i := len(queries) - 1; i >= 0; i-- {
		if !leadsToRules(k.Policy, &queries[i], &found[i]) {
			return k.falseState("a directory that leads to a rule is gone")
		}
		rule := k.Policy.Rule(queries[i].Path)
		if rule.Chain == 0 {
			continue
		}
		if !signedRoot(k.Policy, rule, k.Shown(), &found[i]) {
			return k.falseState("a protected directory holds what none of its writers signed")
		}
		if !allLinks(&queries[i], &found[i]) {
			return k.falseState("a protected directory's chain lacks links")
		}
		if length, _ := tipOf(&found[i]); length < counted.At(rule.Slot()) {
			return k.falseState("a protected directory lacks updates that the vector counts")
		}
		done, err := k.followChain(rule, &found[i], read.Began, i < op.WaitingQueries)
		if err != nil {
			return err
		}
		read.Again, read.NeedsViewProofs = read.Again || !done, len(k.UnprovedViews) > 0
	}
	return nil
}

// signedRoot reports whether the protected directory that a query passed
// through is the one in its last link, and a writer signed that link. The
// link must be older than the state of this size.
func signedRoot(p *state.Policy, rule *format.Rule, size uint64, f *state.Answer) bool {
	var shown, signed format.Hash
	switch depth := len(rule.Path); {
	case len(f.AncestorHashes) > depth:
		shown = f.AncestorHashes[depth]
	case f.Status == format.OK:
		shown = f.Tree
	default:
		return false
	}
	if f.Tip != nil {
		if signed = f.Tip.Root; f.Tip.Epoch >= size {
			return false
		}
	}
	return shown == signed && p.AcceptsTip(rule, f.Tip)
}

func tipOf(f *state.Answer) (length uint32, h format.Hash) {
	if f.Tip == nil {
		return 0, h
	}
	return f.Tip.Length, f.Tip.Hash()
}

// followChain moves the known chain along the links found, and reports whether
// a read whose ticket is in the history of size began can end there.
func (k *check) followChain(rule *format.Rule, f *state.Answer, began uint64, waits bool) (bool, error) {
	length, tip := tipOf(f)
	k.Chains = slices.Clone(k.Chains)
	i := k.chain(rule.ID)
	if i < 0 {
		i, k.Chains = len(k.Chains), append(k.Chains, Chain{Rule: rule.ID, Length: length, Tip: tip})
	}
	known := &k.Chains[i]
	for _, l := range f.Links {
		if l.Length != known.Length+1 || len(k.UnprovedViews) == maxUnprovedViews {
			continue
		}
		if l.Prev != known.Tip {
			return false, k.falseState("a protected directory's history was rewritten")
		}
		if l.View.Size < known.MinViewSize {
			return false, k.falseState(hiddenAndShown)
		}
		if max(l.Epoch, l.View.Size) >= k.Shown() {
			return false, k.falseState("an update to a protected directory is dated in the future")
		}
		if known.MinViewSize > 0 {
			k.UnprovedViews = append(slices.Clip(k.UnprovedViews), l.View)
		}
		// Later links hold this one's hash, so they were signed later still.
		known.Length, known.Tip, known.MinViewSize = l.Length, l.Hash(), 0
	}
	if length > known.Length {
		return false, nil
	}
	if tip != known.Tip {
		return false, k.falseState("a protected directory was rolled back or rewritten")
	}
	if f.Reservation.Open(k.Shown()) && f.Reservation.Epoch < began-1 {
		return !waits, nil
	}
	known.MinViewSize = max(known.MinViewSize, began)
	return true, nil
}

const hiddenAndShown = "an update to a protected directory was hidden, and is now shown"

// With this many views owed, a client follows no chain further.
const maxUnprovedViews = 64

// ConfirmLinkView takes the proof of what the history at head, which the client has
// accepted, was at the size of an owed view. If that is not the view, the link
// was signed on another history, and its size dates nothing on this one.
func (c *Client) ConfirmLinkView(view, head format.Head, p *proof.Consistency) error {
	if p.Size != view.Size || !p.Of(head) {
		return badProof("the proof of a link's view is about another history")
	}
	if p.Head() != view {
		return c.falseState(hiddenAndShown + " from another history")
	}
	c.UnprovedViews = slices.DeleteFunc(slices.Clone(c.UnprovedViews), func(h format.Head) bool { return h == view })
	return nil
}

// countsChains reports whether a vector counts every link that the client has
// been shown. That is how a note passes them on to colleagues.
func (k *check) countsChains(v format.Vector) bool {
	return !slices.ContainsFunc(k.Chains, func(n Chain) bool { return v.At(k.Policy.Rules[n.Rule].Slot()) < n.Length })
}

// CheckOldChainState checks what was found in a protected directory at an earlier size of
// the history, under the policy of that time. links answers a later fresh read
// of the directory's links from one before then.Tip, and so ends on the chain
// that this client knows.
func (c *Client) CheckOldChainState(p *state.Policy, rule *format.Rule, size uint64, then, links *state.Answer) error {
	length, h := tipOf(then)
	_, tip := tipOf(links)
	ok := signedRoot(p, rule, size, then)
	for _, l := range links.Links {
		if l.Length > length {
			ok = ok && l.Prev == h && l.Epoch >= size
			h = l.Hash()
		}
	}
	if !ok || h != tip {
		return c.falseState("an earlier state of a protected directory is not on its chain")
	}
	return nil
}

// CheckEndedChainState is CheckOldChainState for a rule that has been removed, whose chain has no fresh tip to end on.
func (c *Client) CheckEndedChainState(p *state.Policy, rule *format.Rule, size uint64, then *state.Answer) error {
	if !signedRoot(p, rule, size, then) {
		return c.falseState("a protected directory held what none of its writers signed")
	}
	return nil
}

// CheckLinkResult checks the result of an update to a protected directory, which others
// vouched for, against a fresh read of the links from just before its own.
func (c *Client) CheckLinkResult(own *format.ChainLink, claimed format.Status, links *state.Answer) error {
	var h format.Hash
	linked, ok := false, true
	for i, l := range links.Links {
		linked = linked || l.ChainLink == *own
		ok = ok && (i == 0 && l.Length == own.Length || i > 0 && l.Prev == h)
		h = l.Hash()
	}
	if length, tip := tipOf(links); !ok || length >= own.Length && h != tip || linked != (claimed == format.OK) {
		return c.falseState("the result of an update to a protected directory contradicts its chain")
	}
	return nil
}
