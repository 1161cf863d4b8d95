package cold

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A store is only written while nothing reads it.
type store map[format.Hash][]byte

func (s store) sink(pageBytes int) Sink {
	return Sink{PageBytes: pageBytes, Put: func(block []byte) error {
		if len(block) > format.MaxBlock {
			return errors.New("the block is too large")
		}
		s[format.BlockHash(block)] = block
		return nil
	}}
}

func (s store) read(h format.Hash) ([]byte, error) {
	if s[h] == nil {
		return nil, ErrLost
	}
	return Unpack(s[h])
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestATableGivesEveryRange(t *testing.T) {
	blocks, r := store{}, rand.New(rand.NewPCG(1, 1))
	w := blocks.sink(100).NewTable()
	var records []Record
	for n := range uint64(300) {
		value := bytes.Repeat([]byte{byte(n)}, r.IntN(90))
		if n%100 == 50 {
			value = bytes.Repeat([]byte{byte(n)}, int(n)*maxValue/50)
		}
		records = append(records, Record{NumberKey(2 * n), value})
		must(0, w.Add(NumberKey(2*n), value))
	}
	table := must(w.Close())
	same := func(a, b Record) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	for from := range uint64(598) {
		to := min(from+r.Uint64N(12), 600)
		var got []Record
		for record, err := range Source(blocks.read).Scan(table, Keys{NumberKey(from), NumberKey(to)}) {
			got = append(got, must(record, err))
		}
		if !slices.EqualFunc(got, records[(from+1)/2:(to+1)/2], same) {
			t.Fatalf("the keys from %d to %d have the wrong records", from, to)
		}
		if !same(must(Source(blocks.read).Seek(table, NumberKey(from))), records[(from+1)/2]) {
			t.Fatalf("the first record from %d on is wrong", from)
		}
	}
}

// A model is a random history of a few keys, with every state of it.
type model struct {
	History
	Retained
	blocks store
	rand   *rand.Rand
	states []map[Key]string // by size
	ticks  []uint64         // the epochs that changed clock
}

var clock = Key{Dir: 9}

func (m *model) addRun() {
	link := Link{Stretch: Stretch{From: uint64(len(m.states) - 1)}}
	var page []Record
	for range 1 + m.rand.IntN(3) {
		number := uint64(len(m.states) - 1)
		before := m.states[number]
		after := maps.Clone(before)
		k := Key{format.Stamp(m.rand.IntN(2)), format.Tag{byte(m.rand.IntN(1 << m.rand.IntN(8)))}}
		if after[k] = fmt.Sprint(number); before[k] != "" && m.rand.IntN(2) == 0 {
			delete(after, k)
		}
		page = append(page, (&Change{k, number, []byte(before[k]), after[k] == ""}).Record(nil))
		if m.rand.IntN(3) == 0 {
			page = append(page, (&Change{Key: clock, Epoch: number}).Record(nil))
			m.ticks = append(m.ticks, number)
		}
		m.states = append(m.states, after)
	}
	link.To = uint64(len(m.states) - 1)
	var each []Records
	for _, r := range page {
		each = append(each, InPage(AppendRecord(nil, r), Keys{}))
	}
	splitter := m.blocks.sink(1500).NewSplitter()
	must(0, errors.Join(EachChange(Interleave(each...), splitter.Add), splitter.Close(&link)))
	m.Chain = append(m.Chain, link)
	for len(m.Mergeable()) > 0 {
		m.Chain = m.WithMerged(must(m.Merge(m.Mergeable()[0], m.Retained, m.blocks.sink(1500))))
	}
}

func (m *model) sweep() {
	m.Chain = m.Trimmed(m.Retained)
	live := map[format.Hash]bool{}
	walk := Walk{History: m.History, Retained: m.Retained, Block: func(h format.Hash) error { live[h] = true; return nil }}
	must(0, walk.All())
	maps.DeleteFunc(m.blocks, func(h format.Hash, _ []byte) bool { return !live[h] })
}

func (m *model) check(t *testing.T, size uint64) {
	state := maps.Clone(m.states[m.End()])
	for dir := range format.Stamp(2) {
		must(0, Undo(m.Changes(size, InDir(dir)), size, func(c Change) error {
			if state[c.Key] = string(c.Before); len(c.Before) == 0 {
				delete(state, c.Key)
			}
			return nil
		}))
	}
	if !maps.Equal(state, m.states[size]) {
		t.Fatalf("the state of size %d is wrong in a chain up to %d", size, m.End())
	}
	if size < m.Horizon {
		return
	}
	var first, last uint64
	for _, tick := range m.ticks {
		if m.Horizon <= tick && tick < size {
			last = tick
		} else if tick >= size && first == 0 {
			first = tick
		}
	}
	gotLast := must(m.Last(clock, m.Horizon, func(c Change) bool { return c.Epoch < size })).Epoch
	if gotFirst := must(m.First(clock, size)); gotFirst != first || gotLast != last {
		t.Fatalf("the changes around size %d are %d and %d, not %d and %d", size, last, first, gotLast, gotFirst)
	}
}

func TestEveryRetainedStateSurvivesMergesAndSweeps(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 3) {
		m := &model{blocks: store{}, rand: rand.New(rand.NewPCG(seed, 0)), states: []map[Key]string{{}, {}}, Retained: Retained{Horizon: 1}}
		m.Source = m.blocks.read
		for range 6 {
			for range 100 {
				m.addRun()
			}
			if seed > 0 {
				m.Horizon += m.rand.Uint64N(150) + 1
			}
			if seed > 1 {
				m.Snapshots = append(m.Snapshots, m.Horizon-1)
			}
			m.sweep()
			for size := m.Horizon; size < m.End(); size += 1 + m.rand.Uint64N(12) {
				m.check(t, size)
			}
			for _, size := range m.Snapshots {
				m.check(t, size)
			}
		}
		if len(m.Chain) > 3*Fanout {
			t.Errorf("600 runs have left %d links", len(m.Chain))
		}
		m.Retained = Retained{Horizon: m.End()}
		if m.sweep(); len(m.blocks) > 0 {
			t.Errorf("%d blocks outlast the history", len(m.blocks))
		}
	}
}

// A merge would otherwise take a key that was made, removed and made again for one that came and went.
func TestANetChangeSaysHowItsKeyEnded(t *testing.T) {
	blocks := store{}
	var link Link
	s := blocks.sink(0).NewSplitter()
	must(0, errors.Join(s.Add(Change{Epoch: 1, Before: []byte("old"), IsGone: true}), s.Add(Change{Epoch: 2}), s.Close(&link)))
	var net []Change
	must(0, EachChange(Source(blocks.read).Scan(link.Net, Keys{}), func(c Change) error { net = append(net, c); return nil }))
	if len(net) != 1 || string(net[0].Before) != "old" || net[0].IsGone {
		t.Errorf("the net changes are %+v", net)
	}
}
