package cool

import (
	"cmp"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// Recent history is warm: every ledger has it. The rest is cold: it is in the block store, and a ledger has only
// a cold.Chain. This package makes it so, and package archive reads it.
//
//   - Only the log changes the chain, so all nodes agree on it at each entry, and every sweep knows of every block.
//   - Warm history begins where the chain ends, even if the horizon is later, since old states are undone from there.
//     Prune, Backfill and Lack treat what is cold as they treat what has expired.
//   - A snapshot is either in the chain or in every ledger. It can go from the ledgers to the chain, and never back.
//     Ledgers then keep spare copies of it: see archive/snapshotcopy.go.
//   - Every epoch's hash stays in every ledger, as do the epochs with each device's last results. So neither
//     a proof of consistency nor a returning device needs a block.

const (
	// A run ends at the first checkpoint at which it has this much.
	coldRunBytes, coldRunCheckpoints = 8 << 20, 512
	// An old state's tally is made from the last stored one, and about this many bytes of epochs at most.
	tallyEveryBytes = 2 << 20
)

// A Cooler makes the blocks of a ledger's cold history.
type Cooler struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
}

// NewCooler returns that of a ledger.
func NewCooler(db *store.DB, history *tip.History, past *archive.Past) *Cooler {
	return &Cooler{db: db, history: history, past: past}
}

// A runDraft is the epochs of a run that has yet to be stored.
type runDraft struct {
	epoch.Span
	epochs, tallies []cold.Record
	logs            []cold.Records // the undo logs that cover it
	bytes           int
	isFinal         bool // it cannot grow, however long its maker waits
}

// MakeRun stores the oldest warm history, up to a checkpoint of at most a size. It returns nil, and stores
// nothing, if those epochs have fewer than least bytes. The caller makes sure of the blocks, and proposes the result.
func (co *Cooler) MakeRun(by uint64, least int, out cold.Sink) (*epoch.Cooling, error) {
	g := &epoch.Cooling{Checked: co.history.Tip().Size()}
	limits := co.history.Limits()
	d, err := co.draftRun(epoch.Span{From: limits.WarmFrom(), To: min(by, co.history.Saved(), g.Checked)})
	if err != nil || len(d.logs) == 0 || d.bytes < least && !d.isFinal {
		return nil, err
	}
	g.Link.Stretch = cold.Stretch{From: d.From, To: d.To}
	header, err := co.db.ReadHeader(d.From - 1)
	if err != nil {
		return nil, err
	}
	tally, err := co.past.TallyAt(d.From)
	if err != nil || !header.HasTally(tally) {
		return nil, cmp.Or(err, fmt.Errorf("the tally at epoch %d does not match its header", d.From))
	}
	slices.Reverse(d.tallies)
	table := out.NewTable()
	table.Add(store.Key(archive.KeyEpoch, header.Number), codec.Encode(&archive.ColdEpoch{Header: header}))
	for _, r := range slices.Concat(d.epochs, d.tallies) {
		table.Add(r.Key, r.Value)
	}
	table.Add(store.Key(archive.KeyTally, ^d.From), codec.Encode(&tally))
	if g.Link.Epochs, err = table.Close(); err != nil {
		return nil, err
	}
	return g, cmp.Or(co.storeUndo(d, &g.Link, out), co.db.Err())
}

func (co *Cooler) draftRun(within epoch.Span) (*runDraft, error) {
	unreplayed := co.db.Wanted().Unreplayed
	if s, _ := unreplayed.From(within.From); s.From == within.From {
		return co.draftBridge(s)
	}
	d := &runDraft{Span: epoch.Span{From: within.From, To: within.From}}
	for lastTally := 0; d.To < within.To && d.bytes < coldRunBytes && !d.isFinal; {
		if next, err := co.db.CheckpointFrom(d.To + 1); err != nil || next > within.To {
			return d, err
		}
		log, err := co.past.UndoAround(d.To)
		if err != nil {
			return nil, err
		}
		d.logs = append(d.logs, co.past.StoredUndo(log, cold.Keys{}))
		d.isFinal = len(d.logs) == coldRunCheckpoints || unreplayed.Has(log.To)
		if d.bytes-lastTally >= tallyEveryBytes {
			var tally format.Tally
			err = co.db.GetIfAny(store.Key(store.KeyTally, d.To), &tally)
			d.tallies = append(d.tallies, cold.Record{Key: store.Key(archive.KeyTally, ^d.To), Value: codec.Encode(&tally)})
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
	e, err := co.db.ReadEpoch(d.To)
	if err != nil {
		return err
	}
	if !co.history.IsTrue(e, d.To) {
		return co.db.Fail(fmt.Errorf("stored epoch %d does not match its hash", d.To))
	}
	value := codec.Encode((*archive.ColdEpoch)(e))
	d.epochs = append(d.epochs, cold.Record{Key: store.Key(archive.KeyEpoch, d.To), Value: value})
	d.bytes += len(value)
	d.To++
	return nil
}

// storeUndo writes a run's other tables.
func (co *Cooler) storeUndo(d *runDraft, link *cold.Link, out cold.Sink) error {
	changes, files := out.NewSplitter(), out.NewTable()
	var dropped archive.DroppedFiles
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
		content, err := undo.FileIn(c.Dir, c.Before)
		if c.Dir == undo.TransientDir {
			err = codec.Decode(c.Before, &content)
		} else {
			err = cmp.Or(err, changes.Add(c))
		}
		if content.Levels > 0 {
			dropped = append(dropped, archive.DroppedFile{Epoch: c.Epoch, Content: *undo.RootOf(&content).Content()})
		}
		if len(dropped) == archive.FilesPerRecord {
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
func (co *Cooler) MakeMerged(row cold.Chain, out cold.Sink) (*epoch.Cooling, error) {
	tip := co.history.Tip()
	limits := co.history.Limits()
	link, err := archive.Unpacking(co.db.Blocks()).Merge(row, limits.Retained(co.history.Tip().State.Policy), out)
	return &epoch.Cooling{Checked: tip.Size(), Link: link}, err
}
