package raftlog

import (
	"bytes"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Parcel travels with an item and is as durable, but the state does not depend on it. Voters get all parcels,
// and a learner only its own. So two logs may differ in the parcels of an entry. These hold:
//
//   - Only a feed leaves parcels out, and it brings only committed entries. So a quorum has had each on its disks.
//   - No node drops an entry before it has given its parcels to Config.Unpack, and they have been made durable.
type Parcel struct {
	To   []format.NodeID
	Data []byte
}

func (p *Parcel) Code(c *codec.Coder) {
	codec.Each(c, &p.To, maxMembers, codec.Uint[format.NodeID])
	c.Bytes(&p.Data, MaxItem)
}

// A Delivery is the parcels that a node has in one entry.
type Delivery struct {
	Index   uint64
	Parcels [][]byte
	// Secondhand says that the entry was first fed to another learner, so this node's own may be missing.
	Secondhand bool
}

// envelopeMark starts an item that has parcels. No other may start with it.
const envelopeMark = "forkguard parcels"

type envelope struct {
	item    []byte
	parcels []Parcel
	fedTo   []format.NodeID // the learners for whom any have been left out
}

func (e *envelope) Code(c *codec.Coder) {
	c.Bytes(&e.item, MaxItem)
	codec.List(c, &e.parcels, math.MaxInt32)
	codec.Each(c, &e.fedTo, maxMembers, codec.Uint[format.NodeID])
}

func (e *envelope) encode() (data []byte) {
	codec.Borrow([]byte(envelopeMark), e, func(b []byte) { data = bytes.Clone(b) })
	return data
}

func openEnvelope(item []byte) (e envelope) {
	body, isOne := bytes.CutPrefix(item, []byte(envelopeMark))
	if !isOne || codec.Decode(body, &e) != nil {
		return envelope{item: item}
	}
	return e
}

// WithParcels returns what to propose. The Machine is given the item alone.
func WithParcels(item []byte, parcels []Parcel) []byte {
	return (&envelope{item: item, parcels: parcels}).encode()
}

// thinned returns entries with only a learner's own parcels.
func thinned(list []*pb.Entry, learner format.NodeID) []*pb.Entry {
	list = slices.Clone(list)
	for i, entry := range list {
		all, size, isThinner := itemsOf(entry), len(entry.Data), false
		for j, item := range all {
			all[j] = thinnedItem(item, learner)
			size += len(all[j]) - len(item)
			isThinner = isThinner || len(all[j]) != len(item)
		}
		if isThinner {
			list[i] = &pb.Entry{Term: entry.Term, Index: entry.Index, Data: codec.Append(make([]byte, 0, size), &all)}
		}
	}
	return list
}

func thinnedItem(item []byte, learner format.NodeID) []byte {
	e := openEnvelope(item)
	had := len(e.parcels)
	e.parcels = slices.DeleteFunc(e.parcels, func(p Parcel) bool { return !slices.Contains(p.To, learner) })
	if len(e.parcels) == had {
		return item
	}
	e.fedTo = append(e.fedTo, learner)
	return e.encode()
}

// unpack gives out an entry's parcels, and returns its items.
func (l *Log) unpack(entry *pb.Entry) items {
	bare := itemsOf(entry)
	d := Delivery{Index: entry.GetIndex()}
	for i := range bare {
		e := openEnvelope(bare[i])
		bare[i] = e.item
		for _, p := range e.parcels {
			d.Parcels = append(d.Parcels, p.Data)
		}
		d.Secondhand = d.Secondhand || slices.ContainsFunc(e.fedTo, func(id format.NodeID) bool { return id != l.cfg.Self })
	}
	if len(d.Parcels) > 0 || d.Secondhand {
		l.hasUnpacked.Store(true)
		l.cfg.Unpack(d)
	}
	return bare
}

// SalvageParcels makes durable those of the entries that the Machine has not applied, and may never: it is
// about to skip them for a snapshot, or the log to be replaced. Whoever gives the state may have been a learner then.
func (l *Log) SalvageParcels() error {
	l.mu.Lock()
	last := l.entries.last().index
	list := l.entries.after(min(max(l.machine.applied, l.entries.base.index), last), last, math.MaxUint64)
	l.mu.Unlock()
	for _, entry := range list {
		l.unpack(entry)
	}
	if !l.hasUnpacked.Load() {
		return nil
	}
	return l.cfg.SyncParcels()
}
