package hostile

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A result comes with a receipt, whose head nobody has vouched for. These attacks lie in that part of a reply.
var receiptAttacks = []Attack{
	{"receipt-other", Rejected, "give a receipt whose ticket names another device", lie(ticketForAnother)},
	{"list-ignored", Rejected, "answer a read from before an epoch whose touch list meets it", lie(passChange)},
	{"list-withheld", Rejected, "do so, and show only that epoch's hash", withSummaries(withholdList)},
	{"list-cut", Rejected, "do so, and show its list without the path", withSummaries(cutList)},
	{"leaf-gap", Rejected, "do so, and leave out that epoch", withSummaries(leaveOutFirst)},
	{"list-false", Alarmed, "make epochs whose touch lists leave out what they change", emptyLists},
	{"state-false", Rejected, "answer reads from a made-up epoch", madeUpState},
	{"early-ack", Rejected, "acknowledge an update with no receipt that covers it", earlyAck},
}

// lie gives each device a branch that makes its tickets in a way of its own.
func lie(issue func(*branch.History, *wire.Request) uint64) func(*plot) error {
	return func(p *plot) error {
		p.apart()
		return p.forge(func(b *branch.Branch, _ *branch.History) error {
			b.Lie = issue
			return nil
		})
	}
}

// emptyWitness shows a trie with nothing in it.
var emptyWitness = []byte{0}

func emptyTree(e *branch.Epoch) { e.State.Files = nil }

// hideUpdates puts a read's ticket in a made-up epoch right after the victim's head, which it says has touched nothing.
// The victim can only take that answer. But the receipt's pin is missing from every colleague's history.
func hideUpdates(h *branch.History, r *wire.Request) (accepted uint64) {
	s := &r.Structure
	if s.Op != format.OpRead || r.Late || h.Tip().State.Policy.NeedsLateState(s.Queries) {
		return 0
	}
	draft := branch.TicketFor(s)
	draft.Falsify = emptyTree
	h.Add(draft)
	return h.TrueSize()
}

// quickRejoin hides updates once, and then answers as if that receipt had never been given.
func quickRejoin(p *plot) error {
	err := straddle(p)
	for _, b := range p.branches {
		b.Lie = hideUpdates
	}
	return err
}

// quickUnsigned would leave the victim with nothing that it could show to others.
func quickUnsigned(p *plot) error {
	p.reply = func(_ *link, r *wire.Reply) bool {
		if r.Receipt != nil {
			r.Receipt.Signature = format.Signature{}
		}
		return true
	}
	return lie(hideUpdates)(p)
}

// earlyAck would pin nothing, and let a later read miss a finished update on one history.
func earlyAck(p *plot) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		if r.Receipt != nil && l.acknowledgesUpdate(r) {
			beyond := l.newest - min(max(l.seen, l.header.Size()), l.newest)
			r.Summaries = r.Summaries[:max(len(r.Summaries)-int(beyond), 0)]
			r.Receipt = nil
			p.strike(l)
		}
		return true
	}
	return nil
}

// ticketForAnother would let another device's release end the victim's pin.
func ticketForAnother(h *branch.History, r *wire.Request) (accepted uint64) {
	h.Order(format.Ticket(r.Structure.Device+1, r.Structure.Hash()))
	return h.Size()
}

// passChange would give a stale answer on no fork at all: whoever finished at the epoch that
// has changed the path has a prefix of the victim's head.
func passChange(h *branch.History, r *wire.Request) (accepted uint64) {
	if r.Structure.Op != format.OpRead {
		return 0
	}
	accepted = h.TrueSize()
	touches := format.TouchesAll
	if q := r.Structure.Queries; len(q) == 1 && q[0].Kind != format.Ping {
		touches = format.NewTouchList([]format.Touch{format.TouchOf(q[0].Path)})
	}
	h.Add(branch.Draft{Tickets: branch.Random(), Falsify: func(e *branch.Epoch) { e.Header.Touches = touches }})
	draft := branch.TicketFor(&r.Structure)
	draft.Falsify = emptyTree
	h.Add(draft)
	return accepted
}

// withSummaries is passChange that also alters the last two summaries: of the change, and of the ticket.
func withSummaries(alter func(lastTwo []format.Summary) []format.Summary) func(*plot) error {
	return func(p *plot) error {
		p.reply = func(_ *link, r *wire.Reply) bool {
			if first := len(r.Summaries) - 2; first >= 0 {
				r.Summaries = append(r.Summaries[:first], alter(r.Summaries[first:])...)
			}
			return true
		}
		return lie(passChange)(p)
	}
}

func withholdList(s []format.Summary) []format.Summary {
	return []format.Summary{{Hash: s[0].Leaf()}, s[1]}
}

func cutList(s []format.Summary) []format.Summary {
	return []format.Summary{{Hash: s[0].Hash, HasList: true}, s[1]}
}

func leaveOutFirst(s []format.Summary) []format.Summary { return s[1:] }

// emptyLists would let later reads miss the victim's finished updates, if it did not replay them first.
func emptyLists(p *plot) error {
	p.apart()
	return p.forge(func(_ *branch.Branch, h *branch.History) error {
		h.EmptiesLists = true
		return nil
	})
}

// madeUpState gives the witness of the ticket's own epoch, whose tree is empty.
func madeUpState(p *plot) error {
	p.reply = func(_ *link, r *wire.Reply) bool {
		if len(r.Reads) > 0 {
			r.Files = emptyWitness
		}
		return true
	}
	return lie(madeUpTicket)(p)
}

func madeUpTicket(h *branch.History, r *wire.Request) (accepted uint64) {
	if r.Structure.Op != format.OpRead {
		return 0
	}
	draft := branch.TicketFor(&r.Structure)
	draft.Falsify = emptyTree
	h.Add(draft)
	return h.TrueSize()
}
