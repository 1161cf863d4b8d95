package verify_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// -update spares editing the vectors by hand; no gain was measured. It is off because the test then accepts any
// change of the protocol's bytes. Give it only after one that was meant. No journal entry is about it; see
// spec/protocol.md.
var update = flag.Bool("update", false, "write testdata/vectors.txt anew")

type vectors struct{ strings.Builder }

func (v *vectors) say(text string) { fmt.Fprintf(v, "\n# %s\n", text) }

func (v *vectors) put(name string, value codec.Value) {
	fmt.Fprintf(v, "%s = %x\n", name, codec.Encode(value))
}

func (v *vectors) hash(name string, h format.Hash) { v.put(name, &h) }

// The vectors are one short story, so that another client can follow all of it.
func TestVectors(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	v := new(vectors)
	v.WriteString("# Test vectors for spec/protocol.md. Each value is an encoding, in hex.\n")

	v.say("Keys. Devices 0 and 1 are Alice and Bob; 2 and 4 vouch.")
	v.hash("node.seed", team.Node.Seed())
	for d, key := range team.Keys {
		v.hash(fmt.Sprintf("device%d.seed", d), key.Seed())
	}
	v.say("Epoch 0.")
	v.put("genesis", &team.Genesis.Amendment)
	v.hash("fs", fs)
	v.put("header0", &a.Head.Header)
	v.hash("root1", s.History.Head(1).Root)

	v.say("Epoch 1: Alice makes a directory, and two files of sizes 1 and 2 in it.")
	save := a.SignCounted(fx.Update(a.Policy, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 2)))
	e := s.OrderOps(save)
	v.put("update", &save.Structure)
	v.hash("update.hash", save.Hash)
	v.put("header1", &e.Header)
	v.hash("root2", s.History.Head(2).Root)
	fmt.Fprintf(v, "vector1.delta = %x\n", []byte(e.State.Vector.Delta()))
	v.say("She replays it, is told that it was saved, and vouches.")
	reply := s.replay(a)
	v.put("update.reply", reply)
	v.put("update.vouch", s.accept(a, reply).Vouch)
	a.Finish()
	v.put("update.note", a.Note(fs))

	v.say("Epoch 2 holds the ticket of Bob's read, number 7, of the first file.")
	read := &b.ReadSigner([16]byte{7}, []format.Query{stat("d/f")})()[0]
	b.Expect(7, read)
	s.OrderOps(read)
	v.put("read", &read.Structure)
	v.say("From the genesis, he must reject each of these replies.")
	for _, bad := range []struct {
		name  string
		spoil func(*proof.Reply)
	}{
		{"one-user-vouches", func(r *proof.Reply) { r.Vouches = s.vouched(3, mallory, mallory2).Vouches }},
		{"head-unsigned", func(r *proof.Reply) { r.Signature[0]++ }},
		{"ticket-absent", func(r *proof.Reply) { r.Receipt.Ticket.Siblings = []format.Hash{{}} }},
		{"witness-of-another-file", func(r *proof.Reply) {
			r.Witness = fx.Must(s.Archive().OldState(3, 3, []format.Query{stat("d/g")})).Witness
		}},
	} {
		reply = s.jump(b, read)
		bad.spoil(reply)
		s.reject(b, reply)
		v.put("read.reject."+bad.name, reply)
	}
	v.say("He must accept this one, and find this entry.")
	reply = s.jump(b, read)
	v.put("read.reply", reply)
	v.put("read.entry", &s.accept(b, reply).Reads[0].Answers[0].Entry)

	v.say("Alice writes the second file in epoch 3. Epoch 4 holds Bob's read, number 8, of the first. It is answered from size 3, since the list of epoch 3 does not meet it.")
	s.save(a, fx.Write("d/g", 3))
	read = &b.ReadSigner([16]byte{8}, []format.Query{stat("d/f")})()[0]
	b.Expect(8, read)
	s.OrderOps(read)
	reply = sent(s.Answer(b, nil, 0, numbered([]*verify.Op{read})))
	s.accept(b, reply)
	v.put("lagging", &read.Structure)
	v.put("lagging.reply", reply)
	v.put("lagging.note", b.Note(fs))
	v.say("Epoch 5 holds his release, which ends his pins.")
	v.put("release", new(s.release(b).Release()))
	v.put("header5", &s.History.Tip().Header)

	v.say("Then the servers go back to size 2. Bob must raise an alarm.")
	d := s.fork(2).Divergence(b.Newest().Head())
	v.put("rollback.divergence", d)
	evidence := wantAlarm(t, b.CheckDivergence(b.Newest(), d))
	v.put("rollback.split", evidence.Split)

	const file = "testdata/vectors.txt"
	if *update {
		fx.Must(0, os.WriteFile(file, []byte(v.String()), 0o644))
	}
	if string(fx.Must(os.ReadFile(file))) != v.String() {
		t.Error("the protocol has changed: describe that in spec/protocol.md, and run this test with -update")
	}
}
