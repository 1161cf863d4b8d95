package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

var team = fx.NewTeam(0, 1)

func nothing() error { return nil }

// A story is a ledger with one writer, and what the tree held at each size.
type story struct {
	*fx.Server
	t      *testing.T
	writer *verify.Client
	models []fx.Model
}

func newStory(t *testing.T) *story {
	s := &story{team.Server(), t, team.Client(0), []fx.Model{nil, {}}}
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *story) catchUp(c *verify.Client) {
	s.t.Helper()
	for c.Size() < s.Size() {
		var reply proof.Reply
		err := codec.Decode(codec.Encode(s.Answer(c, nil, s.Size(), nil)), &reply)
		if err == nil {
			_, err = c.Accept(&reply)
		}
		if err != nil {
			s.t.Fatalf("from size %d: %v", c.Size(), err)
		}
	}
}

func (s *story) save(changes ...format.Change) {
	s.OrderOps(s.writer.SignCounted(fx.Update(s.writer.Policy, changes...)))
	s.catchUp(s.writer)
}

func (s *story) checkpoint() {
	if err := s.Saver.Checkpoint(nothing); err != nil {
		s.t.Fatal(err)
	}
}

// wander adds random epochs, with checkpoints and restarts among them.
func (s *story) wander(r *rand.Rand, epochs int) {
	for range epochs {
		model := s.models[len(s.models)-1]
		var ops []*verify.Op
		for range r.IntN(4) {
			edits := []fx.Edit{model.RandomEdit(r.IntN)}
			op := s.writer.SignCounted(fx.Update(s.writer.Policy, fx.Changes(edits)...))
			model, _ = model.Apply(edits, format.NewStamp(0, op.Counter, 0), 0)
			ops = append(ops, op)
		}
		if r.IntN(10) == 0 {
			ops = append(ops, s.writer.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(s.writer.Policy, 0, format.Edits{})}))
		}
		s.OrderOps(ops...)
		s.models = append(s.models, model)
		if r.IntN(6) == 0 {
			s.checkpoint()
		}
		if r.IntN(15) == 0 {
			s.Restart()
		}
		s.catchUp(s.writer)
	}
}

// review proves every path at every size, in a random order, and replays it all.
func (s *story) review(r *rand.Rand) {
	var queries []format.Query
	for _, name := range fx.Paths {
		queries = append(queries, format.Query{Path: fx.Path(name)})
	}
	head := s.writer.Head.Head()
	for _, i := range r.Perm(int(head.Size)) {
		size := uint64(i + 1)
		a := fx.Must(s.Archive().OldState(size, head.Size, queries))
		policy := fx.Must(verify.OldPolicy(s.History.Amendments(0, head.Size), team.Policy.FS, a.Header.Policy))
		for j, f := range fx.Must(verify.OldState(a, head, size, policy, queries)) {
			if want, status := s.models[size].Stat(fx.Paths[j]); f.Status != status || status == format.OK && !reflect.DeepEqual(f.Entry, want) {
				s.t.Fatalf("%s at size %d: %+v", fx.Paths[j], size, f)
			}
		}
	}
	s.catchUp(team.Client(1))
	for counter := uint32(1); counter <= s.writer.Settled; counter++ {
		if e, i, err := s.Past.Find(0, counter); err != nil || e.Counted[i].Structure.Counter != counter {
			s.t.Fatalf("structure %d: %v", counter, err)
		}
	}
}

func TestEveryOldStateSurvivesRestarts(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 12) {
		if testing.Short() && seed > 1 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, r := newStory(t), rand.New(rand.NewPCG(seed, 0))
			s.wander(r, 100)
			s.review(r)
			s.checkpoint()
			s.Restart()
			s.review(r)
		})
	}
}

func TestSnapshot(t *testing.T) {
	s, r := newStory(t), rand.New(rand.NewPCG(1, 1))
	s.wander(r, 60)
	vouches := []format.Vouch{team.Vouch(0, s.History.Head(5))}
	s.History.KeepVouches(vouches)
	s.checkpoint()
	var snapshot bytes.Buffer
	if err := s.Store.Snapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	for _, n := range []int{0, snapshot.Len() / 2, snapshot.Len() - 1} {
		if store.Receive(store.Options{Dir: "d", FS: vfs.NewMem()}, bytes.NewReader(snapshot.Bytes()[:n])) == nil {
			t.Errorf("%d bytes pass for the snapshot", n)
		}
	}
	s.Options.FS = vfs.NewMem()
	if err := store.Receive(s.Options, &snapshot); err != nil {
		t.Fatal(err)
	}
	if s.Restart(); s.History.Durable() != 60 || !reflect.DeepEqual(s.History.Vouches(), vouches) {
		t.Fatalf("the copy is at entry %d, with vouches %v", s.History.Durable(), s.History.Vouches())
	}
	s.review(r)
}

func TestGrantsAreKeptOnlyIfTheirAmendmentApplies(t *testing.T) {
	s := newStory(t)
	for key, void := range []bool{false, true} {
		op := s.writer.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(s.writer.Policy, 0, format.Edits{})})
		s.Order([]epoch.Entry{{Structure: op.Structure, Void: void, Grants: []format.Grant{{Device: 1, Key: format.KeyID(key)}}}})
		s.catchUp(s.writer)
	}
	for range 2 {
		if own, others := fx.Must(s.History.Grants(1)), fx.Must(s.History.Grants(0)); len(own) != 1 || own[0].Key != 0 || len(others) > 0 {
			t.Fatalf("got %v and %v", own, others)
		}
		s.checkpoint()
		s.Restart()
	}
}

func TestHeavyEntryIsSplitAndRepeatsAreLeftOut(t *testing.T) {
	s := newStory(t)
	var ops []*verify.Op
	for i := range 3 {
		changes := make([]format.Change, format.MaxChanges/2)
		for j := range changes {
			changes[j] = fx.Write(fmt.Sprint(i, "-", j), 1)
		}
		ops = append(ops, s.writer.SignCounted(fx.Update(team.Policy, changes...)))
	}
	s.OrderOps(ops...)
	if again := s.OrderOps(ops...); s.Size() < 4 || len(again.Counted) > 0 {
		t.Fatalf("%d epochs, the last with %d structures", s.Size(), len(again.Counted))
	}
	s.catchUp(s.writer)
}

// Enough epochs that the oldest leave memory: states, deltas and subtrees.
func TestLongHistory(t *testing.T) {
	s, idle := newStory(t), team.Client(1)
	s.save(fx.Write("a", 1))
	s.catchUp(idle)
	s.save(fx.Write("a", 2))
	for range 34_000 {
		s.Order(nil)
	}
	s.checkpoint()
	read := &idle.ReadSigner([16]byte{}, []format.Query{{Path: fx.Path("a")}})()[0]
	idle.Expect(1, read)
	s.OrderOps(read, idle.SignCounted(format.Structure{Op: format.OpSeal}))
	head := s.History.Head(s.Size())
	reply := s.Answer(idle, s.Vouched(head.Size, team.Vouch(0, head), team.Vouch(1, head)), 0, map[uint64]*verify.Op{1: read})
	a, err := idle.Accept(reply)
	if err != nil || !reply.FullVector || len(a.Saves) != 1 || a.Reads[0].Answers[0].Entry.Content.Size != 2 {
		t.Fatalf("got %+v, %v", a, err)
	}
	if !s.History.ConsistencyProof(3, head.Size).Of(head) || !s.History.Contains(s.writer.Head.Head()) || len(fx.Must(s.Past.Replay(2)).Counted) != 1 {
		t.Fatal("the start of the history is lost")
	}
}

func TestReadersAndCheckpointsRunBesideApply(t *testing.T) {
	dice := seeded.Rand(t)
	s := newStory(t)
	l, done := s.Ledger, make(chan struct{})
	var readers sync.WaitGroup
	for _, work := range []func() error{
		func() error { return l.Saver.Checkpoint(nothing) },
		func() error { _, err := l.Past.Replays(1, l.History.Tip().Size()); return err },
		func() error {
			size := l.History.Tip().Size()
			_, err := archive.Archive{Past: l.Past}.OldState(1+dice.Uint64N(size), size, []format.Query{{Kind: format.List, Limit: 50}})
			return err
		},
	} {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer close(done)
	for i := range 200 {
		s.save(fx.Write(fmt.Sprint(i%70), uint64(i)))
	}
}

func TestFailedCheckpointLosesNothing(t *testing.T) {
	s, r := newStory(t), rand.New(rand.NewPCG(2, 2))
	s.wander(r, 20)
	s.Order(nil)
	s.models = append(s.models, s.models[len(s.models)-1])
	if before := s.History.Durable(); s.Saver.Checkpoint(func() error { return io.ErrShortWrite }) == nil || s.History.Durable() != before {
		t.Fatal("a checkpoint counts though its blocks are not on disk")
	}
	s.wander(r, 20)
	s.Restart()
	s.review(r)
}

func TestAnotherFileSystemsDisk(t *testing.T) {
	o := store.Options{Dir: "d", FS: vfs.NewMem()}
	fx.Must(ledger.Open(o, &team.Genesis)).Close()
	if _, err := ledger.Open(o, &fx.NewTeam(0).Genesis); err == nil || errors.Is(err, store.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// Only damage that is called so makes a node start afresh. The first record that
// it reads is no exception.
func TestRottenTablesAreDamage(t *testing.T) {
	o := store.Options{Dir: t.TempDir()}
	fx.Must(ledger.Open(o, &team.Genesis)).Close()
	fx.Must(ledger.Open(o, &team.Genesis)).Close() // moves the records into a table
	for _, table := range fx.Must(filepath.Glob(o.Dir + "/*.sst")) {
		data := fx.Must(os.ReadFile(table))
		data[10] ^= 1
		fx.Must(0, os.WriteFile(table, data, 0o600))
	}
	if _, err := ledger.Open(o, &team.Genesis); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// Each kind of record that the current state is built from is changed in turn,
// beneath the ledger and with good checksums.
func TestDamagedStateIsNotLoaded(t *testing.T) {
	for _, kind := range []byte("hkla") {
		for _, lose := range []bool{false, true} {
			s := team.Server()
			c := team.Client(0)
			s.OrderOps(c.SignCounted(fx.Update(team.Policy, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1))),
				c.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, 0, format.Edits{})}))
			if err := errors.Join(s.Saver.Checkpoint(nothing), s.Close()); err != nil {
				t.Fatal(err)
			}
			db := fx.Must(pebble.Open(s.Options.Dir, &pebble.Options{FS: s.Options.FS}))
			it := fx.Must(db.NewIter(nil))
			it.SeekLT([]byte{kind + 1})
			value := bytes.Clone(it.Value())
			if value[len(value)/2] ^= 2; lose {
				db.Delete(it.Key(), nil)
			} else {
				db.Set(it.Key(), value, nil)
			}
			it.Close()
			db.Close()
			if _, err := ledger.Open(s.Options, &team.Genesis); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("record %c, lost %v: %v", kind, lose, err)
			}
		}
	}
}
