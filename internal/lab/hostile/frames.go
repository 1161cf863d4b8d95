package hostile

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// These attacks leave the history alone, and tamper with frames on their way.

func corrupt(p *plot) error {
	p.spoilsBlocks = true
	return alterEntry(p)
}

func alterBlock(p *plot) error {
	p.spoilsBlocks = true
	return nil
}

func alterEntry(p *plot) error {
	return p.editAnswers(func(files *merkle.Node, q *format.Query) *merkle.Node {
		if leaf := leafAt(files, q.Path); leaf != nil {
			return withLeaf(files, q.Path, altered(leaf))
		}
		return files
	})
}

func absent(p *plot) error {
	return p.editAnswers(func(files *merkle.Node, q *format.Query) *merkle.Node { return withLeaf(files, q.Path, nil) })
}

// alterListing hides a name from a listing. Where there is none to hide, it
// adds one to the directory that the query looks into.
func alterListing(p *plot) error {
	return p.editAnswers(func(files *merkle.Node, q *format.Query) *merkle.Node {
		dir := q.Path
		if q.Kind != format.List {
			dir = dir[:max(len(dir)-1, 0)]
		} else if first := firstLeaf(dirAt(files, dir)); first != nil {
			return withLeaf(files, slices.Concat(dir, format.Path{first.Tag()}), nil)
		}
		var tag format.Tag
		return withLeaf(files, slices.Concat(dir, format.Path{tag}), merkle.Leaf(tag.File(), codec.Encode(new(format.Entry))))
	})
}

// editAnswers replaces the proof of each read by a well-formed one of a tree
// that edit has changed.
func (p *plot) editAnswers(edit func(files *merkle.Node, q *format.Query) *merkle.Node) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		parser := merkle.NewParser()
		defer parser.Release()
		files, err := parser.Parse(r.Files, l.shown.Files)
		if err != nil {
			return true // another plot was first
		}
		var queries []format.Query
		for _, read := range r.Reads {
			if request := l.asked[read.ID]; request != nil {
				queries = append(queries, request.Part.Of(&request.Structure)...)
				files = edit(files, &request.Part.Of(&request.Structure)[0])
			}
		}
		if files.Hash() != l.shown.Files {
			r.Files = branch.Answers(&state.State{Files: files, Policy: p.policy}, queries).Files
			p.strike(l)
		}
		return true
	}
	return nil
}

func omitProof(p *plot) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		if len(r.Files) > 0 {
			r.Files = nil
			p.strike(l)
		}
		return true
	}
	return nil
}

// staleRead answers with a true proof at the head that the victim has. That
// head is an old one, and therefore lacks the read's ticket.
func staleRead(p *plot) error {
	p.request = func(l *link, r *wire.Request) bool {
		if r.Structure.Op != format.OpRead {
			return true
		}
		reply := new(wire.Reply)
		p.server.home(l.device).Use(func(h *branch.History) {
			accepted := min(max(l.cursor.Size, l.header.Size()), h.Size())
			old := h.OldState(accepted, accepted, r.Structure.Queries)
			reply.Reads = []proof.ReadReceipt{{ID: r.ID}} // no receipt is older than the genesis
			reply.OldHeaders = []proof.HeaderProof{h.OldState(1, accepted, nil).HeaderProof}
			reply.Files = old.Files // a seal may have changed the registry since its receipt
		})
		p.strike(l)
		l.client.Send(wire.KindReply, reply)
		return false
	}
	return nil
}

// fakeAck has a read ordered in an update's place, and passes off the reply to
// that as the acknowledgement.
func fakeAck(p *plot) error {
	const decoy = 1 << 62
	p.request = func(l *link, r *wire.Request) bool {
		if s := &r.Structure; s.Op != format.OpRead && len(l.updates) > 0 {
			*r = wire.Request{ReadOptions: wire.ReadOptions{ID: decoy + uint64(s.Counter)}, Structure: format.Structure{Device: s.Device, Nonce: s.Nonce, Queries: make([]format.Query, 1)}}
		}
		return true
	}
	p.reply = func(l *link, r *wire.Reply) bool {
		r.Reads = slices.DeleteFunc(slices.Clone(r.Reads), func(read proof.ReadReceipt) bool {
			if read.ID >= decoy {
				r.Saves = append(r.Saves, proof.SaveReceipt{Counter: uint32(read.ID - decoy), Epoch: read.Epoch, Inclusion: read.Ticket})
				p.strike(l)
			}
			return read.ID >= decoy
		})
		return true
	}
	return nil
}

// withholdSeals also swallows releases, and what follows a seal, which could not be ordered
// without it. On a branch, no read of the victim's is ordered as a release either.
func withholdSeals(p *plot) error {
	p.withheld = []wire.Kind{wire.KindRelease}
	p.request = func(l *link, r *wire.Request) bool {
		if l.branch != nil && r.Structure.Op == format.OpRead {
			l.cursor.NoReleases = true
			p.strike(l)
		}
		l.blocked = l.blocked || r.Structure.Op == format.OpSeal
		if l.blocked && r.Structure.Op != format.OpRead {
			p.strike(l)
			return false
		}
		return true
	}
	return nil
}

func withholdVouches(p *plot) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		if l.blocked = l.blocked || len(r.Vouches)+len(r.Epochs) > 0; l.blocked {
			p.strike(l)
		}
		return !l.blocked
	}
	return nil
}

func withholdProofs(p *plot) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		if len(r.Reads)+len(r.Saves) > 0 {
			p.strike(l)
		}
		r.Reads, r.Saves, r.Blocks = nil, nil, nil
		r.Witness = proof.Witness{}
		return true
	}
	return nil
}
