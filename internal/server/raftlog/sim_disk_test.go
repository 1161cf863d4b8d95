package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// simSegment is how many records make a segment, the unit in which they are dropped.
const simSegment = 16

// A simDisk is all that outlives a process. The zero value is an empty disk.
type simDisk struct {
	records []simRecord
	synced  int // how many of them survive a loss of power
	damaged bool
	state   simState // the Machine's
}

type simRecord struct {
	body   []byte
	mark   uint64
	copied bool // see wal.Log.KeepCopy
}

// copy returns the disk as a loss of power could leave it.
func (d simDisk) copy(s *simulation) simDisk {
	d.synced += s.rand.IntN(len(d.records) - d.synced + 1)
	d.records = slices.Clone(d.records[:d.synced])
	return d
}

// A simWAL keeps the promises of package wal, which has tests of its own.
type simWAL struct {
	*process
	disk      *simDisk
	keepsCopy *bool
}

func (p *process) openWAL(_ string, replay func([]byte) (uint64, error)) (writeAheadLog, error) {
	d := p.node.disk
	d.synced = len(d.records)
	for _, r := range d.records {
		if _, err := replay(bytes.Clone(r.body)); err != nil {
			return nil, err
		}
	}
	return simWAL{p, d, new(bool)}, nil
}

func (p *process) skipDamage(string, func([][]byte) bool) error { return nil }

func (w simWAL) Append(body []byte, mark uint64, sync bool) error {
	if w.node.diskFull {
		return errors.New("no space left")
	}
	w.sim.mix(mark, uint64(crc32.ChecksumIEEE(body)))
	w.disk.records = append(w.disk.records, simRecord{bytes.Clone(body), mark, sync && *w.keepsCopy})
	if sync {
		for w.node.diskHangs && !w.dead {
			w.delay(100 * time.Millisecond)
		}
		w.delay(w.sim.between(w.node.syncTime/4, w.node.syncTime))
		w.disk.synced = len(w.disk.records)
	}
	return nil
}

func (w simWAL) KeepCopy(keep bool) { *w.keepsCopy = keep }

func (w simWAL) Dirty() bool   { return w.disk.synced < len(w.disk.records) }
func (w simWAL) Damaged() bool { return w.disk.damaged }
func (w simWAL) Close() error  { return nil }

func (w simWAL) SetDamaged(damaged bool) error {
	w.disk.damaged = damaged
	return nil
}

func (w simWAL) EndSegment() error { panic("the simulator does not call Forget") }

func (w simWAL) CanDrop(mark uint64) bool {
	needed := func(r simRecord) bool { return r.mark > mark }
	return len(w.disk.records) > simSegment && !slices.ContainsFunc(w.disk.records[:simSegment], needed)
}

func (w simWAL) Drop(mark uint64) func() error {
	for w.CanDrop(mark) {
		w.disk.records = w.disk.records[simSegment:]
		w.disk.synced = max(0, w.disk.synced-simSegment)
	}
	return func() error { return nil }
}

// A simState sums up all that a machine has applied.
type simState struct {
	Index   uint64
	Term    uint64
	Chain   uint64
	Members uint8 // how many nodes have been enrolled, if any were
	States  [maxSimNodes]format.NodeState
}

// A simItem is a serial number, and perhaps a node and its new state. As in a real
// cluster, nodes learn of the members from the log, so an old disk has an old list.
type simItem []byte

func (it simItem) serial() uint64 { return binary.BigEndian.Uint64(it) }

func (st simState) after(index uint64, items [][]byte, founders int) simState {
	st.Index = index
	for _, item := range items {
		st.Chain = scramble(st.Chain, simItem(item).serial())
		if change := item[8:]; len(change) > 0 {
			st = st.with(change[0], format.NodeState(change[1]), founders)
		}
	}
	return st
}

// with sets a node's state. It refuses to leave fewer than two nodes active, as a
// sole voter's disk must not be spoilt.
func (st simState) with(id byte, state format.NodeState, founders int) simState {
	next := st
	next.Members = max(st.Members, id+1, uint8(founders))
	next.States[id] = state
	active := 0
	for _, state := range next.States[:next.Members] {
		if state == format.NodeActive {
			active++
		}
	}
	if active < 2 {
		return st
	}
	return next
}

type simMachine struct {
	*process
	disk  *simDisk
	state simState
	term  uint64 // of the next entry
}

func (m *simMachine) Apply(index uint64, items [][]byte) {
	for m.node.machineStuck && !m.dead {
		m.delay(100 * time.Millisecond)
	}
	if m.node.applyTime > 0 {
		m.delay(m.node.applyTime)
	}
	if m.dead {
		return
	}
	before := m.state
	m.state = before.after(index, items, m.sim.founders)
	m.state.Term = m.term
	m.sim.checkApplied(m.process, before, m.state, items)
	if m.state.Members != before.Members || m.state.States != before.States {
		m.announce()
	}
}

func (m *simMachine) announce() {
	members := m.sim.members(max(m.sim.founders, int(m.state.Members), int(m.node.id)+1, m.node.planned))
	for i := range members {
		members[i].State = m.state.States[i]
	}
	m.log.SetMembers(members, 0)
}

func (m *simMachine) Durable() uint64 {
	if m.sim.oneIn(m.sim.saveOdds) {
		m.disk.state = m.state
	}
	return m.disk.state.Index
}

func (m *simMachine) Snapshot(w io.Writer) error {
	err := binary.Write(w, binary.BigEndian, m.disk.state)
	m.delay(m.sim.between(0, 50*time.Millisecond))
	return err
}

func (m *simMachine) Restore(r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if m.node.restoreFails {
		return errors.New("no space left")
	}
	if m.node.restoreTime > 0 {
		m.delay(m.node.restoreTime)
		m.node.restoreTime /= 2 // the next fetches only what came meanwhile, at twice the pace at which it came
	}
	if m.dead {
		return io.ErrClosedPipe
	}
	if _, err := binary.Decode(data, binary.BigEndian, &m.state); err != nil {
		return err
	}
	m.disk.state = m.state
	m.sim.counts[countSnapshots]++
	m.announce()
	return nil
}
