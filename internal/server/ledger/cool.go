package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// Recent history is warm: every ledger has it. The rest is cold: it is in the block store, and a ledger has only
// a cold.Chain. This file makes it so, and coldread.go reads it.
//
//   - Only the log changes the chain, so all nodes agree on it at each entry, and every sweep knows of every block.
//   - Warm history begins where the chain ends, even if the horizon is later, since old states are undone from there.
//     Prune, Backfill and Lack treat what is cold as they treat what has expired.
//   - A snapshot is either in the chain or in every ledger. It can go from the ledgers to the chain, and never back.
//     Ledgers then keep spare copies of it: see snapshotcopy.go.
//   - Every epoch's hash stays in every ledger, as do the epochs with each device's last results. So neither
//     a proof of consistency nor a returning device needs a block.

// A Cooling adds a run to the chain, or puts a merged link in place of its parts. One node has stored the
// link's blocks, and counted all their copies.
type Cooling struct {
	// Checked is the size of the history before those were stored. As for an update, the sweep fence may void it.
	Checked uint64
	Link    cold.Link
}

func (g *Cooling) Code(c *codec.Coder) {
	codec.Uint(c, &g.Checked)
	g.Link.Code(c)
}

// warmFrom returns the size of the state from which on a ledger keeps everything.
func (m *Limits) warmFrom() uint64 { return cmp.Or(m.chain.End(), m.Horizon, 1) }

// cool applies an item to the chain. A run that does not begin at warmFrom is void: its maker may have pruned meanwhile.
func (m *Limits) cool(it *Item, p *state.Policy) {
	switch g := it.Cooling; {
	case g == nil || g.Checked < m.SweepFence:
	case g.Link.Level > 0:
		m.chain = m.chain.WithMerged(g.Link)
	case g.Link.From == m.warmFrom() && g.Link.From < g.Link.To && g.Link.To <= g.Checked:
		m.chain = append(slices.Clip(m.chain), g.Link)
	}
	if it.Limits != nil {
		m.chain = m.chain.Trimmed(m.retained(p))
	}
}

func (m *Limits) retained(p *state.Policy) cold.Retained {
	r := cold.Retained{Horizon: max(m.Horizon, 1)}
	for _, s := range p.Snapshots {
		if s.Size < r.Horizon && m.chain.Holds(s.Size) {
			r.Snapshots = append(r.Snapshots, s.Size)
		}
	}
	slices.Sort(r.Snapshots)
	r.Snapshots = slices.Compact(r.Snapshots)
	return r
}

// Chain returns the cold history as of the tip.
func (hist *History) Chain() cold.Chain { return hist.Limits().chain }

// The keys of a run's Epochs table are one of these letters and a number.
const (
	coldEpoch = 'e' // number -> storedEpoch; that before the run has only its header
	coldTally = 'y' // the complement of a size -> Tally; there is one for the run's first state
)

// A storedEpoch is an Epoch as a run has it.
type storedEpoch Epoch

func (e *storedEpoch) Code(c *codec.Coder) {
	e.Header.Code(c)
	countedList(&e.Counted).Code(c)
	e.Pins.Code(c)
}

// A droppedFile is a record of a run's Files table: an epoch replaced or removed a file with that content. A sweep
// reads these in place of the epochs, which are ten times as large.
type droppedFile struct {
	epoch   uint64
	content format.Content
}

func (f *droppedFile) Code(c *codec.Coder) {
	codec.Uint(c, &f.epoch)
	f.content.Code(c)
}

type droppedFiles []droppedFile

const filesPerRecord = 256

func (fs *droppedFiles) Code(c *codec.Coder) { codec.List(c, (*[]droppedFile)(fs), filesPerRecord) }

const (
	// A run ends at the first checkpoint at which it has this much.
	coldRunBytes, coldRunCheckpoints = 8 << 20, 512
	// An old state's tally is made from the last stored one, and about this many bytes of epochs at most.
	tallyEveryBytes = 2 << 20
)

// A Cooler makes the blocks of a ledger's cold history.
type Cooler struct {
	db      *DB
	history *History
	past    *Past
}

// newCooler returns that of a ledger.
func newCooler(db *DB, history *History, past *Past) *Cooler {
	return &Cooler{db: db, history: history, past: past}
}

// A runDraft is the epochs of a run that has yet to be stored.
type runDraft struct {
	Span
	epochs, tallies []cold.Record
	logs            []cold.Records // the undo logs that cover it
	bytes           int
	isFinal         bool // it cannot grow, however long its maker waits
}

// MakeRun stores the oldest warm history, up to a checkpoint of at most a size. It returns nil, and stores
// nothing, if those epochs have fewer than least bytes. The caller makes sure of the blocks, and proposes the result.
func (co *Cooler) MakeRun(by uint64, least int, out cold.Sink) (*Cooling, error) {
	g := &Cooling{Checked: co.history.Tip().Size()}
	limits := co.history.Limits()
	d, err := co.draftRun(Span{limits.warmFrom(), min(by, co.history.Saved(), g.Checked)})
	if err != nil || len(d.logs) == 0 || d.bytes < least && !d.isFinal {
		return nil, err
	}
	g.Link.Stretch = cold.Stretch{From: d.From, To: d.To}
	header, err := co.db.readHeader(d.From - 1)
	if err != nil {
		return nil, err
	}
	tally, err := co.past.tallyAt(d.From)
	if err != nil || !header.HasTally(tally) {
		return nil, cmp.Or(err, fmt.Errorf("the tally at epoch %d does not match its header", d.From))
	}
	slices.Reverse(d.tallies)
	table := out.NewTable()
	table.Add(key(coldEpoch, header.Number), codec.Encode(&storedEpoch{Header: header}))
	for _, r := range slices.Concat(d.epochs, d.tallies) {
		table.Add(r.Key, r.Value)
	}
	table.Add(key(coldTally, ^d.From), codec.Encode(&tally))
	if g.Link.Epochs, err = table.Close(); err != nil {
		return nil, err
	}
	return g, cmp.Or(co.storeUndo(d, &g.Link, out), co.db.Err())
}

func (co *Cooler) draftRun(within Span) (*runDraft, error) {
	unreplayed := co.db.whatIsWanted().unreplayed
	if s, _ := unreplayed.from(within.From); s.From == within.From {
		return co.draftBridge(s)
	}
	d := &runDraft{Span: Span{within.From, within.From}}
	for lastTally := 0; d.To < within.To && d.bytes < coldRunBytes && !d.isFinal; {
		if next, err := co.db.checkpointFrom(d.To + 1); err != nil || next > within.To {
			return d, err
		}
		log, err := co.past.undoAround(d.To)
		if err != nil {
			return nil, err
		}
		d.logs = append(d.logs, co.past.storedUndo(log, cold.Keys{}))
		d.isFinal = len(d.logs) == coldRunCheckpoints || unreplayed.has(log.To)
		if d.bytes-lastTally >= tallyEveryBytes {
			var tally format.Tally
			err = co.db.getIfAny(key(keyTally, d.To), &tally)
			d.tallies = append(d.tallies, cold.Record{Key: key(coldTally, ^d.To), Value: codec.Encode(&tally)})
			lastTally = d.bytes
		}
		for err == nil && d.To < log.To {
			err = co.addEpoch(d)
		}
		if err != nil {
			return nil, err
		}
	}
	return d, nil
}

// addEpoch checks the next one against the history's hashes, since this copy will take the place of all others.
func (co *Cooler) addEpoch(d *runDraft) error {
	e, err := co.db.readEpoch(d.To)
	if err != nil {
		return err
	}
	if !co.history.isTrue(e, d.To) {
		return co.db.fail(fmt.Errorf("stored epoch %d does not match its hash", d.To))
	}
	value := codec.Encode((*storedEpoch)(e))
	d.epochs = append(d.epochs, cold.Record{Key: key(coldEpoch, d.To), Value: value})
	d.bytes += len(value)
	d.To++
	return nil
}

// isTrue reports whether an epoch is the one that the history has at a number.
func (hist *History) isTrue(e *Epoch, number uint64) bool {
	return hist.isTrueHeader(&e.Header, number) && e.List.Root() == e.Header.Counted && e.Pins.Hash() == e.Header.Releases
}

func (hist *History) isTrueHeader(h *format.Header, number uint64) bool {
	return h.Leaf() == hist.ConsistencyPath(number, number+1)[0]
}

// storeUndo writes a run's other tables.
func (co *Cooler) storeUndo(d *runDraft, link *cold.Link, out cold.Sink) error {
	changes, files := out.NewSplitter(), out.NewTable()
	var dropped droppedFiles
	var records uint64
	flush := func() {
		files.Add(cold.NumberKey(records), codec.Encode(&dropped))
		dropped = dropped[:0]
		records++
	}
	err := cold.EachChange(cold.Interleave(d.logs...), func(c cold.Change) error {
		if c.Epoch < d.From {
			return nil
		}
		content, err := fileIn(c.Dir, c.Before)
		if c.Dir == transientDir {
			err = codec.Decode(c.Before, content)
		} else {
			err = cmp.Or(err, changes.Add(c))
		}
		if content.Levels > 0 {
			dropped = append(dropped, droppedFile{c.Epoch, *rootOf(content).content()})
		}
		if len(dropped) == filesPerRecord {
			flush()
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(dropped) > 0 {
		flush()
	}
	link.Files, err = files.Close()
	return cmp.Or(err, changes.Close(link))
}

// MakeMerged is like MakeRun, for the link that takes the place of a mergeable row.
func (co *Cooler) MakeMerged(row cold.Chain, out cold.Sink) (*Cooling, error) {
	tip := co.history.Tip()
	limits := co.history.Limits()
	link, err := unpacking(co.db.blocks()).Merge(row, limits.retained(co.history.Tip().State.Policy), out)
	return &Cooling{tip.Size(), link}, err
}
