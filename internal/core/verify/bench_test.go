package verify_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A peak is a busy team of 4,000 devices. The benchmarks follow device 0.
type peak struct {
	*fx.Server
	team   *fx.Team
	random *rand.Rand
	last   map[format.DeviceID]format.Hash
}

func newPeak(b *testing.B) *peak {
	team := newCrowd(4000)
	w := &peak{team.Server(), team, rand.New(rand.NewPCG(1, 2)), map[format.DeviceID]format.Hash{}}
	b.Cleanup(func() { w.Close() })
	for dir := range 100 {
		changes := []format.Change{fx.Do(format.MakeDir, fmt.Sprint(dir))}
		for file := range 100 {
			changes = append(changes, fx.Write(fmt.Sprint(dir, "/", file), 1))
		}
		w.OrderOps(w.sign(1, changes...))
	}
	return w
}

func (w *peak) path() string { return fmt.Sprint(w.random.IntN(100), "/", w.random.IntN(100)) }

func (w *peak) sign(by format.DeviceID, changes ...format.Change) *verify.Op {
	s := fx.Update(w.team.Policy, changes...)
	s.Device, s.View, s.Prev = by, w.History.Head(w.Size()), w.last[by]
	s.Counter = w.History.Tip().State.Vector.At(by.Slot()) + 1
	w.last[by] = s.Hash()
	s.Signature = w.team.Keys[by].Sign(format.StructureClaim(w.team.Policy.FS, w.last[by]))
	return &verify.Op{Structure: s, Hash: w.last[by]}
}

// savesPerEpoch is about what the peak has.
const savesPerEpoch = 7

// epochs makes some as at a multiple of the peak.
func (w *peak) epochs(n, multiple int) {
	for range n {
		var saves []*verify.Op
		first := 1 + w.random.IntN(500/multiple)
		for i := range savesPerEpoch * multiple {
			saves = append(saves, w.sign(format.DeviceID(first+500/multiple*i), fx.Write(w.path(), 2)))
		}
		w.OrderOps(saves...)
	}
}

// timeReplies records replies that next builds one after another, and then times a client that takes them from the wire.
func (w *peak) timeReplies(b *testing.B, async verify.Async, next func(*verify.Client) (*proof.Reply, *verify.Op)) {
	c := w.team.Client(0)
	for c.Size() < w.Size() {
		fx.Must(c.Accept(w.Answer(c, nil, w.Size(), nil)))
	}
	start, bytes := c.DurableState, 0
	replies, reads := make([][]byte, 50), make([]*verify.Op, 50)
	take := func(i int) {
		var reply proof.Reply
		fx.Must(0, codec.Decode(replies[i], &reply))
		c.Expect(0, reads[i])
		if got := fx.Must(c.Accept(&reply)); reads[i] != nil && len(got.Reads) != 1 {
			b.Fatal("the read has no answer")
		}
	}
	for i := range replies {
		var reply *proof.Reply
		reply, reads[i] = next(c)
		replies[i] = codec.Encode(reply)
		bytes += len(replies[i])
		take(i)
	}
	c.Async = async
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(replies) {
		if i == 0 {
			c.DurableState = start
		}
		take(i)
	}
	b.ReportMetric(float64(bytes/len(replies)), "B/reply")
}

// BenchmarkLoneRead is a device that reads once in 15 epochs, so each reply brings a new state.
func BenchmarkLoneRead(b *testing.B) {
	w := newPeak(b)
	w.timeReplies(b, nil, func(c *verify.Client) (*proof.Reply, *verify.Op) {
		w.epochs(14, 1)
		read := &c.ReadSigner([16]byte{}, []format.Query{stat(w.path())})()[0]
		vouched := w.OrderOps(read).Header.Number
		return w.Answer(c, w.Vouched(vouched, w.Vouch(1, vouched), w.Vouch(2, vouched)), 0, map[uint64]*verify.Op{0: read}), read
	})
}

// BenchmarkReadAtAKeptState is a device whose colleagues only read.
func BenchmarkReadAtAKeptState(b *testing.B) {
	w := newPeak(b)
	w.timeReplies(b, nil, func(c *verify.Client) (*proof.Reply, *verify.Op) {
		for range 9 {
			w.Order(nil)
		}
		read := &c.ReadSigner([16]byte{}, []format.Query{stat(w.path())})()[0]
		w.OrderOps(read)
		return w.Answer(c, nil, 0, map[uint64]*verify.Op{0: read}), read
	})
}

// BenchmarkReplay is a voucher that gets some epochs at a time.
func BenchmarkReplay(b *testing.B) {
	for _, load := range []struct{ epochs, multiple int }{{1, 1}, {8, 1}, {1, 10}} {
		b.Run(fmt.Sprintf("epochs=%d/multiple=%d", load.epochs, load.multiple), func(b *testing.B) {
			w := newPeak(b)
			w.timeReplies(b, inBackground, func(c *verify.Client) (*proof.Reply, *verify.Op) {
				w.epochs(load.epochs, load.multiple)
				return w.Answer(c, nil, w.Size(), nil), nil
			})
		})
	}
}

func inBackground(check func() bool) func() bool {
	done := make(chan bool, 1)
	go func() { done <- check() }()
	return func() bool { return <-done }
}
