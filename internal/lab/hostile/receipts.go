package hostile

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A result comes with a receipt, whose head nobody has vouched for. These attacks lie in that part of a reply.
var receiptAttacks = []Attack{
	{"receipt-other", Rejected, "give a receipt whose ticket names another device", lie(ticketForAnother)},
	{"base-falls", Rejected, "put an epoch with an old base on top of one that has raised it", lie(lowerBase)},
	{"base-false", Rejected, "answer reads from a made-up epoch that is its own base", lie(madeUpBase)},
	{"leaf-gap", Rejected, "lower the base, and leave out the epoch that raised it", leafGap},
	{"early-ack", Rejected, "acknowledge an update with no receipt whose base covers it", earlyAck},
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

func emptyTree(e *branch.Epoch) { e.State.Files = nil }

// hideUpdates puts a read's ticket in a made-up epoch right after the victim's head, with the old base.
// The victim can only take that answer. But the receipt's pin is missing from every colleague's history.
func hideUpdates(h *branch.History, r *wire.Request) (accepted uint64) {
	s := &r.Structure
	if s.Op != format.OpRead || r.Late || h.Tip().State.Policy.NeedsLateState(s.Queries) {
		return 0
	}
	draft := branch.TicketFor(s)
	draft.KeepsBase = true
	draft.Falsify = emptyTree
	return h.Add(draft).Header.Base()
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

// lowerBase would give a stale answer on no fork at all: whoever finished at the higher base has a prefix of the victim's head.
func lowerBase(h *branch.History, r *wire.Request) (accepted uint64) {
	h.Order(branch.Random())
	draft := branch.TicketFor(&r.Structure)
	draft.Falsify = func(e *branch.Epoch) { e.Header.Lag = 2 }
	return h.Add(draft).Header.Base()
}

func leafGap(p *plot) error {
	p.reply = func(_ *link, r *wire.Reply) bool {
		r.Summaries = r.Summaries[min(1, len(r.Summaries)):]
		return true
	}
	return lie(lowerBase)(p)
}

func madeUpBase(h *branch.History, r *wire.Request) (accepted uint64) {
	if r.Structure.Op != format.OpRead {
		return 0
	}
	draft := branch.TicketFor(&r.Structure)
	draft.Falsify = emptyTree
	return h.Add(draft).Header.Number
}
