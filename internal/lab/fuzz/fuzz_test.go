package fuzz

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"runtime/metrics"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// kinds are the values that are decoded whole. The rest are parts of these.
var kinds = []codec.Value{
	new(wire.Hello), new(wire.Request), new(wire.Reads), new(wire.Reply), new(wire.Block), new(wire.SessionRefusal),
	new(wire.NodeStatus), new(wire.Who), new(wire.Range), new(wire.OldQuery), new(wire.Amendments), new(wire.Grants),
	new(wire.CountRequest), new(wire.CountAnswer),
	new(wire.Epochs), new(wire.Trace), new(wire.Compare), new(wire.Records), new(wire.Vouches),
	new(proof.OldState), new(proof.Consistency), new(proof.Divergence), new(proof.Trace), new(proof.Comparison),
	new(proof.Records), new(proof.Horizon),
	new(format.Genesis), new(format.Entry), new(format.Index), new(format.PlacedLink), new(format.DeviceRecord),
	new(format.Vouch), new(format.Head),
	new(verify.Note), new(verify.Alarm), new(verify.Progress), new(verify.VectorCheckpoint), new(state.Policy),
	new(format.Receipt), new(format.PinChanges), new(format.Tally), new(verify.Window), new(verify.WindowDelta), new(verify.PinConflict),
	new(proof.Excerpt), new(epoch.Item), new(epoch.Limits), new(frontend.PeerMsg), new(home.Comparison),
}

var team = fx.NewTeam(0, 1)

func fresh(kind uint8) codec.Value {
	return reflect.New(reflect.TypeOf(kinds[int(kind)%len(kinds)]).Elem()).Interface().(codec.Value)
}

// fill gives v small random contents, so that seeds reach into every part.
func fill(v reflect.Value, r *rand.Rand) {
	if !v.CanSet() {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), r)
		}
		switch p := v.Addr().Interface().(type) {
		case *format.Frontier:
			p.Size = 1<<len(p.Peaks) - 1
		case *format.Header:
			p.Listing = p.Listing && p.Lag == 0
		case *format.Checkpoint:
			p.Header.Number = p.Before.Size
		case *format.InclusionProof:
			p.Sides = 0
		case *format.Structure:
			p.Amendment = &team.Genesis.Amendment
		case *format.Tally:
			for range r.IntN(4) {
				p.Pins = p.Pins.With(format.Head{Size: 1 + r.Uint64N(500), Root: format.Hash{1}})
				p.Seen = p.Seen.Raise(format.DeviceID(r.IntN(500)), r.Uint64N(500))
			}
		case *state.Policy:
			*p = *team.Policy
		}
	case reflect.Pointer:
		if r.IntN(2) == 0 {
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), r)
		}
	case reflect.Slice, reflect.Array:
		if n := r.IntN(3); v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fill(v.Index(i), r)
		}
	case reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(r.Uint64N(4))
	}
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// A few bytes can stand for a vector of a million devices, which is 4 MB and
// grows in steps. Evidence can hold two.
const allowance = 64 << 20

// Whatever decodes encodes back to the same bytes, and no input costs memory
// out of all proportion.
func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	for kind := range uint8(len(kinds)) {
		for good, tries := 0, 0; good < 4; tries++ {
			v := fresh(kind)
			fill(reflect.ValueOf(v).Elem(), r)
			if data := codec.Encode(v); codec.Decode(data, fresh(kind)) == nil {
				f.Add(kind, data)
				good++
			} else if tries > 1000 {
				f.Fatalf("no seed for %T", v)
			}
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		v, before := fresh(kind), allocated()
		err := codec.Decode(data, v)
		if spent := allocated() - before; spent > allowance+500*uint64(len(data)) {
			t.Fatalf("%d bytes of %T took %d", len(data), v, spent)
		}
		if err == nil && !bytes.Equal(codec.Encode(v), data) {
			t.Fatalf("%T has two encodings", v)
		}
	})
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte(format.VectorOf(0, 1, 0, 0, 70_000, 3).Delta()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if v, err := (format.Vector{}).Plus(data); err == nil && !bytes.Equal(v.Delta(), data) {
			t.Fatal("a vector has two encodings")
		}
	})
}

// Whatever a delta makes of a tally can be written down, and costs no memory out of all proportion.
func FuzzTallyDelta(f *testing.F) {
	var old format.Tally
	for size := range uint64(40) {
		old.Pins = old.Pins.With(format.Head{Size: 2 + 3*size, Root: format.Hash{1, byte(size)}})
		old.Seen = old.Seen.Raise(format.DeviceID(size*size), size)
	}
	next := format.Tally{Pins: old.Pins.Without(5, 8).With(format.Head{Size: 300, Root: format.Hash{2}}), Seen: old.Seen.Raise(4, 299)}
	f.Add(codec.Encode(new(next.Since(old, 200, 200))))
	f.Add(codec.Encode(new(next.Since(format.Tally{}, 0, 200))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var delta format.TallyDelta
		if codec.Decode(data, &delta) != nil {
			return
		}
		before := allocated()
		tally, err := old.Plus(&delta)
		if spent := allocated() - before; spent > allowance+500*uint64(len(data)) {
			t.Fatalf("%d bytes took %d", len(data), spent)
		}
		if err != nil {
			return
		}
		var again format.Tally
		err = codec.Decode(codec.Encode(&tally), &again)
		if err != nil || again.Pins.Hash() != tally.Pins.Hash() || again.Seen.Hash() != tally.Seen.Hash() {
			t.Fatalf("a tally is not the same once it has been written down: %v", err)
		}
	})
}

// What people paste never panics, and a note is judged without an alarm: no
// text can make up a node's signature.
func FuzzText(f *testing.F) {
	s, a, b := team.Server(), team.Client(0), team.Client(1)
	defer s.Close()
	s.OrderOps(a.SignCounted(fx.Update(team.Policy, fx.Write("f", 1))))
	for _, c := range []*verify.Client{a, b} {
		fx.Must(c.Accept(s.Answer(c, nil, s.Size(), nil)))
	}
	f.Add(device.FormatNote(a.Note(team.Policy.FS)))
	f.Add(client.Request{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		client.ParseRequest(text)
		client.ParseInvitation(text)
		if note, err := device.ParseNote(text); err == nil {
			c := *b
			if verdict, _ := c.Compare(team.Policy.FS, note); verdict == verify.Forked {
				t.Fatal("a note framed the servers")
			}
		}
	})
}
