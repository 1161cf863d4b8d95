package store

import (
	"bytes"
	"slices"

	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// PutChanges adds the undo log of some epochs that are in the tries and end in a checkpoint, and a layer
// to each directory that they have changed. It returns what the usages of those then are.
func (b *Batch) PutChanges(from *epoch.Epoch, epochs []*epoch.Epoch, old layers.Usages) (layers.Usages, error) {
	if len(epochs) == 0 {
		return nil, nil
	}
	u, err := undo.OfVersions(from, epochs)
	if err != nil {
		return nil, err
	}
	span := epoch.Span{From: from.Size(), To: epochs[len(epochs)-1].Size()}
	log, now := b.beginUndoLog(span), layers.Usages{}
	var net []layers.Item
	for dir, changes := range u.Dirs() {
		if log.add(dir, changes); !undo.HasLeaves(dir.ID) {
			continue
		}
		usage := old[dir.ID]
		if dir.Emptied != 0 {
			usage = layers.Usage{}
			changes = slices.DeleteFunc(changes, func(c undo.Change) bool { return c.Epoch <= dir.Emptied })
		}
		if net = appendNet(net[:0], changes, &usage); len(net) > 0 || dir.Emptied != 0 {
			if now[dir.ID], err = b.putDir(dir, net, usage, span.To); err != nil {
				return nil, err
			}
		}
	}
	log.flush()
	return now, b.endSpill()
}

// appendNet appends the items that a directory's changes add up to, and counts them.
func appendNet(net []layers.Item, changes []undo.Change, usage *layers.Usage) []layers.Item {
	for first := 0; first < len(changes); {
		tag, last := changes[first].Tag(), first
		for last+1 < len(changes) && *changes[last+1].Tag() == *tag {
			last++
		}
		if before, after := changes[first].Before(), changes[last].After(); !bytes.Equal(before, after) {
			usage.Change(before, after)
			net = append(net, layers.Item{Tag: *tag, Record: after})
		}
		first = last + 1
	}
	return net
}

// putDir adds a layer with some items, or a full one if that is due. It is given the usage with those items, and returns the true one.
func (b *Batch) putDir(dir *undo.Dir, net []layers.Item, usage layers.Usage, size uint64) (layers.Usage, error) {
	hasRoom := b.SpillTo != nil || usage.Live == 0 || b.Len()+usage.Live <= spillAfter
	isAll := dir.Emptied != 0
	w := LayerWriter{Batch: b, Layer: Layer{Dir: dir.ID, Size: size, Full: isAll || usage.Wasteful() && hasRoom}}
	defer w.Flush()
	switch {
	case usage.Live == 0:
		return layers.Usage{}, nil
	case isAll || !w.Full:
		for _, item := range net {
			w.Add(item.Tag, item.Record)
		}
		return usage, nil
	}
	var record []byte
	usage = layers.Usage{}
	err := dir.Version.EachLeaf(dir.Last, func(leaf *triestore.Leaf) {
		record = layers.AppendRecord(record[:0], leaf)
		usage.Change(nil, record)
		w.Add(leaf.Tag, record)
	})
	return usage, err
}
