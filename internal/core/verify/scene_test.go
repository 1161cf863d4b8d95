package verify_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// The devices. Alice is the administrator, and Mallory has two.
const alice, bob, mallory, mallory2, oscar format.DeviceID = 0, 1, 2, 3, 4

var (
	team = fx.NewTeam(0, 1, 2, 2, 3)
	fs   = team.Policy.FS
	seal = format.Structure{Op: format.OpSeal}
)

// A scene is one history, and the test's view of it.
type scene struct {
	*fx.Server
	t testing.TB
}

func newScene(t testing.TB) scene { return scene{team.Server(), t}.closing() }

func (s scene) fork(size uint64) scene { return scene{s.Fork(size), s.t}.closing() }

func (s scene) closing() scene {
	s.t.Cleanup(func() { s.Close() })
	return s
}

// sent returns a value as the other end would get it.
func sent[T any, P codec.Pointer[T]](v P) P {
	out := P(new(T))
	if err := codec.Decode(codec.Encode(v), out); err != nil {
		panic(err)
	}
	return out
}

func (s scene) accept(c *verify.Client, r *proof.Reply) verify.Accepted {
	s.t.Helper()
	a, err := c.Accept(sent(r))
	if err != nil {
		s.t.Fatal(err)
	}
	return a
}

// refused returns why a reply is refused, and makes sure that it left no trace.
func (s scene) refused(c *verify.Client, r *proof.Reply) error {
	s.t.Helper()
	memory := func() string {
		return string(codec.Encode(&c.Progress)) + string(codec.Encode(&c.VectorCheckpoint)) + string(codec.Encode(&c.Window)) + string(codec.Encode(c.Policy)) + string(rune(len(c.Pending)))
	}
	before := memory()
	_, err := c.Accept(r)
	if err == nil || memory() != before {
		s.t.Fatalf("the reply moved the client (%v)", err)
	}
	return err
}

func (s scene) reject(c *verify.Client, r *proof.Reply) {
	s.t.Helper()
	wantProofError(s.t, s.refused(c, r))
}

func wantProofError(t testing.TB, err error) {
	t.Helper()
	if !errors.Is(err, verify.ErrProof) {
		t.Errorf("got %v, want a failed proof", err)
	}
}

// wantAlarm also has a third party judge the evidence.
func wantAlarm(t testing.TB, err error) *verify.Evidence {
	t.Helper()
	var alarm *verify.Alarm
	if !errors.As(err, &alarm) {
		t.Fatalf("got %v, want an alarm", err)
	}
	e := &sent(alarm).Evidence
	if p := e.FalseState; p != nil {
		if !team.Node.Public().Signed(p.Head().Claim(fs, 0), p.Signature) {
			t.Fatal("no node signed the false state")
		}
	} else if _, err := judge(e); err != nil {
		t.Fatalf("%s: %v", alarm.Reason, err)
	}
	return e
}

func judge(e *verify.Evidence) ([]format.NodeID, error) {
	return e.Check(func(format.Hash) *state.Policy { return team.Policy }, team.Policy)
}

// replay is the reply that has a client replay all that is new.
func (s scene) replay(c *verify.Client, reads ...*verify.Op) *proof.Reply {
	return sent(s.Answer(c, nil, s.Size(), numbered(reads)))
}

// jump is the reply that takes a client to the tip on Mallory's and Oscar's word.
func (s scene) jump(c *verify.Client, reads ...*verify.Op) *proof.Reply {
	return sent(s.Answer(c, s.vouched(s.Size(), mallory, oscar), 0, numbered(reads)))
}

func (s scene) vouched(size uint64, by ...format.DeviceID) *reply.Vouched {
	var vouches []format.Vouch
	for _, d := range by {
		vouches = append(vouches, s.Vouch(d, s.Size()))
	}
	return s.Vouched(size, vouches...)
}

func numbered(reads []*verify.Op) map[uint64]*verify.Op {
	m := map[uint64]*verify.Op{}
	for _, op := range reads {
		m[uint64(op.Nonce[0])] = op
	}
	return m
}

var lastRead byte

// ask signs a read, whose number is the first byte of its nonce.
func ask(c *verify.Client, queries ...format.Query) *verify.Op {
	lastRead++
	op := &c.ReadSigner([16]byte{lastRead}, queries)()[0]
	c.Expect(uint64(lastRead), op)
	return op
}

func stat(path string) format.Query { return format.Query{Path: fx.Path(path)} }

func (s scene) sync(clients ...*verify.Client) {
	s.t.Helper()
	for _, c := range clients {
		for c.Size() < s.Size() {
			s.accept(c, s.replay(c))
		}
	}
}

func (s scene) read(c *verify.Client, queries ...format.Query) verify.ReadResult {
	s.t.Helper()
	s.sync(c)
	op := ask(c, queries...)
	s.OrderOps(op)
	result := s.accept(c, s.replay(c, op)).Reads[0]
	c.Finish()
	return result
}

// do sees a counted structure through.
func (s scene) do(c *verify.Client, structure format.Structure) {
	s.t.Helper()
	s.sync(c)
	s.OrderOps(c.SignCounted(structure))
	if saves := s.accept(c, s.replay(c)).Saves; saves[0].Result.Status != format.OK {
		s.t.Fatal(saves[0].Result.Status)
	}
}

func (s scene) save(c *verify.Client, changes ...format.Change) {
	s.t.Helper()
	s.do(c, fx.Update(c.Policy, changes...))
	c.Finish()
}

func (s scene) amend(admin *verify.Client, e format.Edits) {
	s.t.Helper()
	s.sync(admin)
	s.do(admin, format.Structure{Op: format.OpAmend, Amendment: team.Amendment(admin.Policy, alice, e)})
}

func signHead(h format.Head, generation uint32) format.Signature {
	return team.Node.Sign(h.Claim(fs, generation))
}

// resign has the node sign whatever head the reply's epochs now lead to.
func resign(c *verify.Client, r *proof.Reply) *proof.Reply {
	line := c.Head.Frontier()
	for i := range r.Epochs {
		line.Append(&r.Epochs[i].Header)
	}
	r.Signature = signHead(line.Head(), 0)
	return r
}

// forge returns a reply that leads to a made-up state, which Mallory and Oscar
// vouch for. It answers a read if there is one, and brings the vector if there is one.
func forge(c *verify.Client, made state.State, read *verify.Op, edit ...func(*format.Header)) *proof.Reply {
	h := format.Header{Number: c.Size(), Files: made.Files.Hash(), Registry: made.Registry.Hash(), Vector: made.Vector.Hash(), Policy: made.Policy.Hash, Pinning: true}
	r := &proof.Reply{Vector: made.Vector.Delta(), FullVector: true}
	var w merkle.Walk
	w.Record()
	made.Device(&w, c.Device)
	made.Copies(&w)
	if read != nil {
		r.Receipt = &proof.Receipt{Epoch: h.Number, Hash: read.Hash}
		h.Tickets, r.Reads = format.Ticket(c.Device, read.Hash), []proof.ReadReceipt{{ID: uint64(read.Nonce[0]), Epoch: h.Number}}
		for i := range read.Queries {
			made.Query(&w, &read.Queries[i])
		}
	}
	for _, edit := range edit {
		edit(&h)
	}
	line := c.Head.Frontier()
	line.Append(&h)
	r.Steps, r.Signature = []proof.Step{{Header: h}}, signHead(line.Head(), 0)
	r.Vouches = []proof.VouchProof{{Vouch: team.VouchUnder(h.Policy, mallory, line.Head())}, {Vouch: team.VouchUnder(h.Policy, oscar, line.Head())}}
	r.Witness = proof.Witness{Files: w.Witness(made.Files), Registry: w.Witness(made.Registry)}
	r.HeadRegistry = r.Registry
	return r
}

// state returns a copy of the state at a size, to forge from.
func (s scene) state(size uint64) state.State { return *fx.Must(s.Past.View(size)).State }

// record returns made with a value in the registry, at the place that the protocol gives it.
func record(made state.State, kind byte, a, b byte, v codec.Value) state.State {
	h := format.Sum(format.DomainRecord, []byte{kind, 0, 0, 0, a, 0, 0, 0, b})
	var leaf *merkle.Node
	if v != nil {
		leaf = merkle.Leaf(format.Tag(h[:]), codec.Encode(v))
	}
	made.Registry = new(merkle.Walk).Set(made.Registry, format.Tag(h[:]), leaf)
	return made
}

// bare returns a reply as a large team gets it, with no vector.
func bare(r *proof.Reply) *proof.Reply {
	r.Vector = nil
	return r
}
