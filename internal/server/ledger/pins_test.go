package ledger_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A pinModel is what a ledger must list, as the rules say it.
type pinModel struct {
	tickets map[uint64][]format.DeviceID // by size
	seen    [2]uint64
}

// randomItem returns the item of the epoch after a ledger's tip, and notes what that does.
func (m *pinModel) randomItem(r *rand.Rand, l *ledger.Ledger) (item epoch.Item) {
	size := l.History.Tip().Size()
	for range r.IntN(3) {
		item.Pinned = append(item.Pinned, format.DeviceID(r.IntN(2)))
	}
	m.tickets[size+1] = item.Pinned
	if device := r.IntN(8); device < 2 {
		view := size - min(r.Uint64N(6), size-1)
		item.Releases = []format.Release{{Device: format.DeviceID(device), View: l.History.Head(view)}}
		m.seen[device] = max(m.seen[device], view)
	}
	return item
}

func (m *pinModel) listed(l *ledger.Ledger) (heads []format.Head) {
	for size := range l.History.Tip().Size() {
		if slices.ContainsFunc(m.tickets[size], func(d format.DeviceID) bool { return m.seen[d] < size }) {
			heads = append(heads, l.History.Head(size))
		}
	}
	return heads
}

func listedPins(l *ledger.Ledger) []format.Head {
	return slices.Collect(l.History.Tip().State.Tally.Pins.All())
}

// A replica applies a log, whose entries have one item each.
type replica struct {
	*ledger.Ledger
	options store.Options
}

func newReplica(t *testing.T) *replica {
	r := &replica{options: store.Options{Dir: "ledger", FS: vfs.NewMem()}}
	r.Ledger = fx.Must(ledger.Open(r.options, &team.Genesis))
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *replica) applyRest(log [][]byte) {
	for size := r.History.Tip().Size(); size <= uint64(len(log)); size++ {
		var item epoch.Item
		fx.Must(0, codec.Decode(log[size-1], &item))
		r.Writer.Apply(size, []epoch.Item{item})
	}
}

func (r *replica) catchUpWith(source *replica) {
	fx.Must(0, source.Saver.Checkpoint(nothing))
	l, _, err := catchUp(r.options, &team.Genesis, fx.Must(source.History.Target()), from(source))
	r.Ledger = fx.Must(l, err)
}

func TestPinsEndOnlyWithTheirOwnersHoweverALedgerGetsThem(t *testing.T) {
	ways := map[string]func(r, source *replica){
		"restart": func(r, _ *replica) { r.Ledger = fx.Must(ledger.Open(r.options, &team.Genesis)) },
		"follow":  (*replica).catchUpWith,
		"leap": func(r, source *replica) {
			r.options.FS = vfs.NewMem()
			r.catchUpWith(source)
		},
		"restore": func(r, source *replica) {
			var backup bytes.Buffer
			r.options.FS = vfs.NewMem()
			fx.Must(0, cmp.Or(source.Store.Snapshot(&backup), store.Receive(r.options, &backup), store.Renumber(r.options, 1)))
			r.Ledger = fx.Must(ledger.Open(r.options, &team.Genesis))
		},
	}
	for name, comeBack := range ways {
		t.Run(name, func(t *testing.T) {
			random, model := rand.New(rand.NewPCG(1, 2)), pinModel{tickets: map[uint64][]format.DeviceID{}}
			steady, r := newReplica(t), newReplica(t)
			var log [][]byte
			grow := func() {
				for range 1 + random.IntN(12) {
					log = append(log, codec.Encode(new(model.randomItem(random, steady.Ledger))))
					steady.applyRest(log)
					if got, want := listedPins(steady.Ledger), model.listed(steady.Ledger); !slices.Equal(got, want) {
						t.Fatalf("at size %d the pins are %v, want %v", steady.History.Tip().Size(), got, want)
					}
				}
			}
			for range 10 {
				grow()
				fx.Must(0, r.Close())
				comeBack(r, steady)
				grow()
				r.applyRest(log)
				if r.History.Tip().Header != steady.History.Tip().Header || r.History.Tip().PinCount != len(listedPins(r.Ledger)) {
					t.Fatalf("at size %d it has the pins %v, want %v", r.History.Tip().Size(), listedPins(r.Ledger), listedPins(steady.Ledger))
				}
				fx.Must(0, cmp.Or(r.Saver.Checkpoint(nothing), steady.Saver.Checkpoint(nothing)))
			}
			backfill(r.Ledger, steady)
			for size, head := uint64(1), r.History.Tip().Size(); size < head; size++ {
				x := fx.Must(archive.Archive{Past: r.Ledger.Past}.Excerpt(size, size+1, head))
				if !x.Base.HasTally(x.Tally) || x.Epochs[0].Pins.Hash() != x.Epochs[0].Header.Releases {
					t.Fatalf("epoch %d cannot be replayed", size)
				}
			}
		})
	}
}

// A cluster may be rebuilt from a ledger that was catching up, and so has epochs without their items.
func TestAPinWhoseOwnerIsLostStays(t *testing.T) {
	source, r := newReplica(t), newReplica(t)
	log := slices.Repeat([][]byte{codec.Encode(&epoch.Item{Pinned: []format.DeviceID{1}})}, 3)
	source.applyRest(log)
	r.applyRest(log[:1])
	fx.Must(0, source.Saver.Checkpoint(nothing))
	fx.Must(r.Taker.CatchUp(ledger.WithoutOwners(fx.Must(source.History.Target())), from(source)))
	r.Writer.Apply(4, []epoch.Item{{Releases: []format.Release{{Device: 0, View: r.History.Head(4)}}}})
	if got, want := listedPins(r.Ledger), []format.Head{r.History.Head(2), r.History.Head(3), r.History.Head(4)}; !slices.Equal(got, want) {
		t.Errorf("the pins are %v, want %v", got, want)
	}
}

// Clients may have seen the epochs that an earlier version made of the entries in its log.
func TestAnItemFromBeforePinsGivesTheHeaderThatItDid(t *testing.T) {
	tickets := format.Hash{7}
	old := append(tickets[:], 0, 0, 0) // no entries, no limits and no vote
	r := newReplica(t)
	want := r.History.Tip().Header
	want.Number, want.Tickets = 1, tickets
	r.applyRest([][]byte{old, codec.Encode(new(epoch.Item)), old})
	if got := fx.Must(r.Past.Header(1)); got != want {
		t.Errorf("the header is %+v, want %+v", got, want)
	}
	if !fx.Must(r.Past.Header(2)).Pinning || !r.History.Tip().Header.Pinning {
		t.Error("a new item does not begin the new form, or an old one ends it")
	}
}

// Clients may have seen the headers that an earlier version made of the same items.
func TestAnItemFromBeforeListsGivesTheLagThatItDid(t *testing.T) {
	s := newStory(t)
	s.Base = 1
	for size := uint64(2); size < 530; size++ {
		if h := s.Order(nil).Header; h.Listing || h.Lag != (size-1)%513 {
			t.Fatalf("at size %d the lag is %d", size, h.Lag)
		}
	}
	s.Base = s.Size() - 2
	if h := s.Order(nil).Header; h.Lag != 3 {
		t.Errorf("after the base has risen the lag is %d", h.Lag)
	}
	s.Base = 0
	first := s.Order(nil).Header
	s.Base = 1
	if next := s.Order(nil).Header; !first.Listing || first.Lag > 0 || !next.Listing {
		t.Error("a new item does not begin the lists, or an old one ends them")
	}
}

func TestNoReadNeedsAStateFarBehindItsTicket(t *testing.T) {
	s := newStory(t)
	s.idle(reply.MaxLag + 10)
	read := &reply.Read{Queries: []format.Query{{}}}
	if read.Epoch = s.Size() - 1; s.Replier.Need(read, 1) != read.Epoch-reply.MaxLag {
		t.Errorf("its ticket is in epoch %d, and it needs the size %d", read.Epoch, s.Replier.Need(read, 1))
	}
}
