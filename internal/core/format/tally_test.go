package format

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/codec"
)

func TestPagesHoldWhatAMapHoldsAndHashByThatAlone(t *testing.T) {
	indexes := rapid.OneOf(rapid.Uint64Range(0, 70), rapid.Uint64Range(0, 5000), rapid.Uint64Range(0, MaxHistory-1))
	rapid.Check(t, func(t *rapid.T) {
		var tree *page[uint64]
		model := map[uint64]uint64{}
		some := rapid.SliceOfN(indexes, 1, 20).Draw(t, "indexes")
		for range 30 {
			old, before, hash := tree, maps.Clone(model), tree.hash()
			by := rapid.SampledFrom([]*editor{nil, new(editor)}).Draw(t, "editor")
			for _, i := range rapid.SliceOfN(rapid.SampledFrom(some), 1, 5).Draw(t, "changed") {
				model[i] = rapid.Uint64Range(0, 2).Draw(t, "value")
				tree = tree.set(by, i, model[i])
			}
			maps.DeleteFunc(model, func(_, value uint64) bool { return value == 0 })
			var fresh *page[uint64]
			for i, value := range model {
				fresh = fresh.set(nil, i, value)
			}
			changed := maps.Clone(model)
			maps.DeleteFunc(changed, func(i, value uint64) bool { return before[i] == value })
			switch {
			case slices.ContainsFunc(some, func(i uint64) bool { return tree.at(i) != model[i] }):
				t.Fatal("a cell is wrong")
			case !maps.Equal(maps.Collect(old.since(nil)), before):
				t.Fatal("a snapshot has changed")
			case !maps.Equal(maps.Collect(tree.since(old)), changed):
				t.Fatal("the differences are wrong")
			case tree.hash() != fresh.hash() || (tree.hash() == hash) != maps.Equal(model, before):
				t.Fatal("the hash does not follow the cells")
			}
		}
	})
}

func resent[T any, P codec.Pointer[T]](t rapid.TB, v P) P {
	out := P(new(T))
	if err := codec.Decode(codec.Encode(v), out); err != nil {
		t.Fatal(err)
	}
	return out
}

func TestATallysDeltaCanBeMadeFromAnyOlderTally(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tallies, sizes := []Tally{{}}, []uint64{0}
		for range 20 {
			last := tallies[len(tallies)-1]
			size := sizes[len(sizes)-1] + rapid.Uint64Range(2, 1<<50).Draw(t, "epochs")
			changes := PinChanges{Adds: rapid.Bool().Draw(t, "adds")}
			for h := range last.Pins.All() {
				if rapid.IntRange(0, 3).Draw(t, "drops") == 3 {
					changes.Drops = append(changes.Drops, h.Size)
				}
			}
			for d, view := range rapid.MapOf(rapid.Uint32Range(0, MaxDevices-1), rapid.Uint64Range(1, size-1)).Draw(t, "views") {
				changes.Releases = append(changes.Releases, Release{Device: DeviceID(d), View: Head{Size: view}})
			}
			tallies = append(tallies, last.After(Head{size - 1, Hash{1, byte(len(sizes))}}, nil, &changes))
			sizes = append(sizes, size)
		}
		picks := rapid.SliceOfN(rapid.IntRange(0, 20), 3, 3).Draw(t, "picks")
		slices.Sort(picks)
		old, has, want := picks[0], picks[1], tallies[picks[2]]
		header := Header{Pins: want.Pins.Hash(), Seen: want.Seen.Hash()}
		got, err := tallies[has].Plus(resent(t, new(want.Since(tallies[old], sizes[old], sizes[has]))))
		if err != nil || !header.HasTally(got) || !header.HasTally(*resent(t, &want)) {
			t.Fatal("the tally is another:", err)
		}
	})
}

func TestBadTallyDeltas(t *testing.T) {
	numbers := func(all ...uint64) []byte {
		var w bitWriter
		for _, n := range all {
			w.gamma(n)
		}
		return w.bytes()
	}
	for name, d := range map[string]TallyDelta{
		"a pin with no root":    {Listed: numbers(5)},
		"a root with no pin":    {Roots: []Hash{{1}}},
		"a pin out of range":    {Listed: numbers(MaxHistory + 1), Roots: []Hash{{1}}},
		"a drop cut short":      {Dropped: []byte{0b1000_0000}},
		"a device out of range": {Top: 9, Seen: numbers(MaxDevices+1, 1)},
		"a device with no size": {Top: 9, Seen: numbers(1)},
		"a size below one":      {Top: 9, Seen: numbers(1, 10)},
		"a size out of range":   {Top: MaxHistory + 1},
		"too many low bits":     {LowBits: 64},
	} {
		if _, err := (Tally{}).Plus(&d); err == nil {
			t.Error(name, "is taken")
		}
	}
}

func TestAReleaseHasTheHashOfItsReadAndOfNothingElse(t *testing.T) {
	read := Structure{Device: 3, Nonce: [16]byte{1}, View: Head{Size: 7}, Queries: []Query{{}}}
	hashes := map[Hash]bool{resent(t, new(read.Release())).Hash(): true}
	if !hashes[read.Hash()] {
		t.Error("the read's signature does not hold for its release")
	}
	for i, change := range []func(*Structure){
		func(s *Structure) { s.Device++ },
		func(s *Structure) { s.Nonce[0]++ },
		func(s *Structure) { s.View.Size++ },
		func(s *Structure) { s.View.Root[0]++ },
		func(s *Structure) { s.Queries = nil },
		func(s *Structure) { s.Op = OpSeal },
	} {
		other := read
		if change(&other); hashes[other.Hash()] {
			t.Errorf("change %d keeps the hash", i)
		}
	}
}

func TestAHeaderSaysItsOwnForm(t *testing.T) {
	old := Header{Number: 5, Tickets: Hash{1}}
	pinning := Header{Number: 5, Tickets: Hash{1}, Pinning: true, Lag: 2, Seen: Hash{2}}
	if *resent(t, &old) != old || *resent(t, &pinning) != pinning {
		t.Error("a header has changed")
	}
	listing := Header{Number: 5, Pinning: true, Listing: true, Touches: TouchesAll}
	if *resent(t, &listing) != listing {
		t.Error("a header with a list has changed")
	}
	pinning.Lag = 6
	if codec.Decode(codec.Encode(&pinning), new(Header)) == nil {
		t.Error("a base before the genesis decodes")
	}
}

func TestPinsFitAMessageThoughManyDevicesDieWithAllThatTheyMayHave(t *testing.T) {
	const dead, fitting = 190_000, 32 << 20 / (len(Hash{}) + 3)
	pins := 0
	for range dead {
		pins += DevicePins(pins)
	}
	if pins > fitting || DevicePins(30_000) != MaxDevicePins || DevicePins(MaxPins) < 4 {
		t.Errorf("they leave %d pins, and the cap goes from %d to %d", pins, DevicePins(30_000), DevicePins(MaxPins))
	}
}
