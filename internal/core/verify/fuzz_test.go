package verify_test

import (
	"bytes"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A trial is a client that awaits answers, and a good reply to it.
type trial struct {
	client verify.Client
	reads  map[uint64]*verify.Op
	reply  []byte
}

// trials returns replies of every shape, on one history.
func trials(t testing.TB) (scene, []trial) {
	v := newVault(t, 1)
	s, b := v.scene, v.bob
	s.save(v.alice, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 1))
	s.read(b, stat("keys/f"))
	restored := *b
	restored.SignCounted(format.Structure{Op: format.OpSeal, Nonce: [16]byte{1}})
	reads := []*verify.Op{ask(b, stat("d/f"), stat("absent")), ask(b, stat("keys/f")), ask(b, format.Query{Kind: format.List, Path: fx.Path("d"), Limit: 9})}
	s.OrderOps(append(reads, b.SignCounted(fx.Update(b.Policy, fx.Write("d/g", 2))), b.SignCounted(fx.Update(b.Policy, fx.Do(format.Remove, "d"))))...)
	list := []trial{{*b, numbered(reads), codec.Encode(s.atOwnHead(b, reads...))}}
	s.amend(v.alice, format.Edits{})
	v.write()
	s.Ticket(reads[0])
	for _, r := range []*proof.Reply{s.jump(b, reads...), s.replay(b, reads...), s.Answer(b, s.vouched(b.Size()+2, alice, oscar), s.Size(), numbered(reads))} {
		list = append(list, trial{*b, numbered(reads), codec.Encode(r)})
	}
	return s, append(list, trial{restored, nil, codec.Encode(s.jump(&restored))})
}

// try reports whether bytes are accepted as a reply. All that they then
// establish must be true, and no bytes may raise an alarm on a true history.
func (x *trial) try(t *testing.T, s scene, data []byte) bool {
	c := verify.Client{DurableState: x.client.DurableState, Device: x.client.Device, Key: x.client.Key}
	for id, op := range x.reads {
		c.Expect(id, op)
	}
	var reply proof.Reply
	if codec.Decode(data, &reply) != nil {
		return false
	}
	a, err := c.Accept(&reply)
	if err != nil {
		wantProofError(t, err)
		return false
	}
	if !s.History.Contains(c.Head.Head()) || !s.History.Contains(c.Newest().Head()) || !c.Window.Header.HasTally(c.Window.Tally) {
		t.Fatal("a false head or tally was accepted")
	}
	if c.Policy.Hash != c.Head.Header.Policy || c.VectorCheckpoint.Vector.Hash() != fx.Must(s.Past.Header(c.VectorCheckpoint.Size()-1)).Vector {
		t.Fatal("a false policy or vector was accepted")
	}
	truth := s.state(c.Size())
	for _, r := range a.Reads {
		for i, found := range r.Answers {
			if !reflect.DeepEqual(found, fx.Must(s.Past.View(a.At.Size())).Query(new(merkle.Walk), &x.reads[r.ID].Queries[i])) {
				t.Fatalf("a false answer was accepted: %+v", found)
			}
		}
	}
	for _, save := range a.Saves {
		e, i, _ := s.Past.Find(c.Device, save.Op.Counter)
		if n := e.Counted[i]; n.Structure.Hash() != save.Op.Hash || n.Result != save.Result || e.Header.Number != save.Epoch {
			t.Fatalf("a false result was accepted: %+v", save)
		}
	}
	if a.CounterTaken && c.Last != truth.Device(new(merkle.Walk), c.Device).Last {
		t.Fatal("a false last structure was accepted")
	}
	return true
}

func TestNoChangedBitChangesTheMeaning(t *testing.T) {
	skip.Slow(t)
	s, list := trials(t)
	for n, x := range list {
		if !x.try(t, s, x.reply) {
			t.Fatalf("reply %d is not good to begin with", n)
		}
		for bit := 0; bit < 8*len(x.reply); bit += map[bool]int{false: 3, true: 301}[testing.Short()] {
			data := bytes.Clone(x.reply)
			data[bit/8] ^= 1 << (bit % 8)
			x.try(t, s, data)
		}
	}
}

func FuzzReply(f *testing.F) {
	s, list := trials(f)
	for n, x := range list {
		f.Add(uint8(n), x.reply)
	}
	f.Fuzz(func(t *testing.T, n uint8, data []byte) { list[int(n)%len(list)].try(t, s, data) })
}

// The same for proofs about the past, and for claims that the history has split.
func FuzzArchive(f *testing.F) {
	s, a := told(f)
	head, path, sizes := a.Head.Head(), fx.Path("d/f"), [2]uint64{2, 5}
	queries := []format.Query{{Kind: format.List, Path: path[:1], Limit: 9}}
	checks := []func([]byte) (any, error){
		decoded(func(p *proof.OldState) (any, error) { return verify.OldState(p, head, 5, team.Policy, queries) }),
		decoded(func(p *proof.Trace) (any, error) {
			traced, err := verify.Trace(p, head, 5, founding, path)
			if err != nil || len(traced.Revisions) == 0 {
				return nil, verify.ErrProof // a shorter step, which claims nothing
			}
			return traced.Revisions, nil
		}),
		decoded(func(p *proof.Comparison) (any, error) {
			page, more, err := verify.Compare(p, head, sizes, founding, nil, nil)
			return []any{page, more}, err
		}),
		decoded(func(p *proof.Records) (any, error) {
			if err := verify.Records(p, head, 4, 5); err != nil || len(p.Epochs) == 0 {
				return nil, verify.ErrProof
			}
			return p.Epochs, nil
		}),
		decoded(func(p *proof.Divergence) (any, error) {
			_, alarm := a.CheckDivergence(&a.Head, p).(*verify.Alarm)
			return alarm, nil
		}),
	}
	var want []any
	for n, good := range []codec.Value{
		fx.Must(s.Archive().OldState(5, 8, queries)), fx.Must(s.Archive().Trace(5, 8, path)), fx.Must(s.Archive().Compare(sizes, 8, nil, nil)),
		fx.Must(s.Past.Records(4, 5, 8)), s.Divergence(head),
	} {
		f.Add(uint8(n), codec.Encode(good))
		want = append(want, fx.Must(checks[n](codec.Encode(good))))
	}
	f.Fuzz(func(t *testing.T, n uint8, data []byte) {
		n %= uint8(len(checks))
		if got, err := checks[n](data); err == nil && !reflect.DeepEqual(got, want[n]) {
			t.Fatalf("got %+v, want %+v", got, want[n])
		}
	})
}

func decoded[T any, P codec.Pointer[T]](check func(P) (any, error)) func([]byte) (any, error) {
	return func(data []byte) (any, error) {
		p := P(new(T))
		if err := codec.Decode(data, p); err != nil {
			return nil, err
		}
		return check(p)
	}
}

// With honest servers, no note raises an alarm or leaves a false floor, whatever its author signs.
func FuzzNote(f *testing.F) {
	s := newScene(f)
	reader := team.Client(bob)
	author := team.Client(mallory)
	s.work(author, 1)
	early := author.Note(fs)
	s.work(reader, 2)
	s.work(author, 1)
	chartered := author.Note(fs)
	chartered.Charter = team.Chartered(team.Policy, format.Edits{}).Charter
	for _, n := range []*verify.Note{early, chartered} {
		f.Add(codec.Encode(codec.Func(n.CodeWhole)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var n verify.Note
		if codec.Decode(data, codec.Func(n.CodeWhole)) != nil {
			return
		}
		n.Author = author.Key.Public()
		body := codec.Encode(&n)
		body = body[:len(body)-len(n.Signature)]
		n.Signature = author.Key.Sign(format.Claim{Domain: format.DomainNote, FS: n.FS, Digest: format.Sum(format.DomainNote, body)})
		c := *reader
		if verdict, err := c.Compare(fs, &n); verdict == verify.Forked {
			t.Fatal(err)
		}
		for _, floor := range c.PendingNotes {
			if !s.History.Contains(floor.Head.Head()) {
				t.Fatal("a false head has become a floor")
			}
		}
	})
}
