package verify_test

import (
	"math"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// copyOf returns a new run of a home, which cannot tell whether it is a copy.
func copyOf(c *verify.Client) *verify.Client {
	twin := &verify.Client{DurableState: c.DurableState, Device: c.Device, Key: c.Key}
	twin.MustDeclare = true
	return twin
}

// work reads and seals, a number of times.
func (s scene) work(c *verify.Client, times int) {
	s.t.Helper()
	for range times {
		s.read(c, stat("f"))
		s.do(c, seal)
	}
}

// wantVerdict has two clients swap notes, with no server and no lasting effect.
func wantVerdict(t *testing.T, a, b *verify.Client, want verify.Verdict) {
	t.Helper()
	for _, pair := range [][2]verify.Client{{*a, *b}, {*b, *a}} {
		if got, err := pair[0].Compare(fs, sent(pair[1].Note(fs))); got != want {
			t.Errorf("device %d says %v (%v), want %v", pair[0].Device, got, err, want)
		}
	}
}

func TestACopyIsNeverConsistentAcrossAFork(t *testing.T) {
	original := func(c *verify.Client) *verify.Client { return c }
	for name, c := range map[string]struct {
		forked, twin func(*verify.Client) *verify.Client
	}{
		"the original is forked": {original, copyOf},
		"the copy is forked":     {copyOf, original},
		"both are copies":        {copyOf, copyOf},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			a := team.Client(alice)
			b := team.Client(bob)
			s.work(b, 1)
			forked := c.forked(b)
			twin := c.twin(b)
			s.fork(s.Size()).work(forked, 1)
			s.work(twin, 2)
			s.work(a, 1)
			wantVerdict(t, a, forked, verify.Unproven)
			wantVerdict(t, twin, forked, verify.Unproven)
			wantVerdict(t, a, twin, verify.Consistent)
		})
	}
}

func TestOnlyANoteFromBeforeAnotherCopyTookOverNeedsAServer(t *testing.T) {
	s := newScene(t)
	a := team.Client(alice)
	b := team.Client(bob)
	ordinary := team.Client(oscar)
	s.work(ordinary, 1)
	s.work(b, 1)
	s.work(copyOf(b), 1)
	s.work(a, 1)
	wantVerdict(t, a, ordinary, verify.Consistent)
	wantVerdict(t, a, b, verify.Unproven)

	b.SignCounted(seal)
	if !s.accept(b, s.replay(b)).CounterTaken {
		t.Fatal("the original did not notice its copy")
	}
	s.work(b, 1)
	s.work(a, 1)
	wantVerdict(t, a, b, verify.Consistent)
	if b.Copy == (format.CopyID{}) {
		t.Error("the original took the counter back without a declaration")
	}
}

func TestTheTableOfCopiesFollowsTheVector(t *testing.T) {
	for _, declarations := range []int{1, 16, 17, 40} {
		s := newScene(t)
		a := team.Client(alice)
		homes := []*verify.Client{copyOf(team.Client(bob)), copyOf(team.Client(oscar))}
		s.work(homes[0], 1)
		s.work(a, 1)
		for range declarations {
			homes[1] = copyOf(homes[1])
			s.do(homes[1], seal)
		}
		want := format.CopyTable{{Device: bob, Copy: homes[0].Copy}, {Device: oscar, Copy: homes[1].Copy}}
		for _, restart := range []bool{false, true} {
			if restart { // the node then sends whole vectors
				fx.Must(0, s.Saver.Checkpoint(func() error { return nil }))
				s.Restart()
			}
			c := *a
			own := c.SignCounted(seal)
			s.OrderOps(own)
			want := want.With(format.Declaration{Device: alice, Copy: format.CopyIDOf(own.Hash)})
			s.rejectAll(&c, s.jump(&c), spoilers{
				"no declarations":  func(r *proof.Reply) { r.HeadRegistry = nil },
				"a false registry": func(r *proof.Reply) { r.HeadRegistry = []byte{0} },
			})
			if !slices.Equal(c.Copies, want) {
				t.Errorf("after %d declarations the table is %x, want %x", declarations, c.Copies, want)
			}
		}
	}
}

// A dropped update is signed again, so a false rival would have it applied twice.
func TestAnUpdateIsDroppedOnlyOnProof(t *testing.T) {
	s := newScene(t)
	b := team.Client(bob)
	early := team.Client(bob)
	s.do(team.Client(alice), seal)
	saved := b.SignCounted(fx.Update(b.Policy, fx.Write("f", 1)))
	twin := copyOf(b)
	s.OrderOps(saved)
	s.work(twin, 2)
	rival := func(d format.DeviceID, counter uint32) *proof.Competing {
		e, i, _ := s.Past.Find(d, counter)
		return &proof.Competing{Counted: e.Counted[i], Epoch: e.Header.Number, Inclusion: e.List.Prove(format.InclusionProof{}, i)}
	}
	lost := early.SignCounted(seal)
	displaced := s.replay(early)
	with := func(r *proof.Competing) *proof.Reply {
		reply := sent(displaced)
		reply.Competing = r
		return reply
	}
	misplaced := rival(bob, 1)
	misplaced.Structure = lost.Structure
	s.reject(b, with(misplaced))
	s.reject(b, with(rival(alice, 1)))
	undated := rival(bob, 1)
	undated.Epoch = s.Size()
	s.reject(b, with(undated))
	for name, r := range map[string]*proof.Competing{"none": nil, "the update itself": rival(bob, 1), "a later one": rival(bob, 2)} {
		c := *b
		if got := s.accept(&c, with(r)); len(got.Dropped) > 0 || len(got.Unknown) != 1 {
			t.Errorf("with %s as the rival: %+v", name, got)
		}
	}
	if got := s.accept(early, displaced); !slices.Equal(got.Dropped, []*verify.Op{lost}) {
		t.Errorf("with a true rival: %+v", got)
	}
}

// Every device of a large team has declared, and one goes on declaring.
func TestOneDevicesDeclarationsDoNotSwellOthersReplies(t *testing.T) {
	crowd := newCrowd(300)
	s := scene{crowd.Server(), t}.closing()
	var declarations []*verify.Op
	for d := range crowd.Keys[3:] {
		declarations = append(declarations, copyOf(crowd.Client(format.DeviceID(3+d))).SignCounted(seal))
	}
	s.OrderOps(declarations...)
	saver := crowd.Client(alice)
	hostile := crowd.Client(mallory)
	s.work(saver, 1)

	for range 40 {
		hostile.MustDeclare = true
		s.do(hostile, seal)
	}
	s.OrderOps(saver.SignCounted(seal))
	reply := s.Answer(saver, s.vouched(s.Size(), mallory, oscar), 0, nil)
	if size := len(reply.HeadRegistry); size > 1000 {
		t.Errorf("the reply has %d bytes of declarations", size)
	}
	s.accept(saver, reply)
	if saver.Copies.Of(mallory) != hostile.Copy || len(saver.Copies) != 16 {
		t.Errorf("the table has %d devices, and %x for the last to declare", len(saver.Copies), saver.Copies.Of(mallory))
	}

	// A client that has missed many devices' declarations gets no more.
	late := crowd.Client(bob)
	s.OrderOps(late.SignCounted(seal))
	reply = s.jump(late)
	if size := len(reply.HeadRegistry); size > 1000 {
		t.Errorf("a newcomer's reply has %d bytes of declarations", size)
	}
	s.accept(late, reply)
	if !slices.Equal(late.Copies, saver.Copies) {
		t.Errorf("a newcomer's table has %d devices", len(late.Copies))
	}

	// Its counter is in other hands, though the table no longer shows that.
	original := crowd.Client(3)
	original.VectorCheckpoint = verify.VectorCheckpoint{Checkpoint: s.Signed(2), Vector: s.state(2).Vector}
	original.Head = original.VectorCheckpoint.Checkpoint
	original.Window = verify.Window{Before: original.Head.Before, Header: original.Head.Header, Tally: s.state(2).Tally}
	if got, err := late.Compare(crowd.Policy.FS, original.Note(crowd.Policy.FS)); got != verify.Unproven || err != nil {
		t.Errorf("a note of a device that the table leaves out is %v: %v", got, err)
	}
}

// One user can make as many declarations as the vector can count.
func TestNotesNeedAServerOnceDeclarationsAreNoLongerCounted(t *testing.T) {
	s := newScene(t)
	a := team.Client(alice)
	b := team.Client(bob)
	s.work(b, 1)
	s.work(a, 1)
	full := s.state(s.Size())
	more := math.MaxUint32 - full.Vector.At(format.DeclarationsSlot)
	full.Vector.Add(mallory.Slot(), more)
	full.Vector.Add(format.DeclarationsSlot, more)
	reply := forge(a, full, nil)
	var w merkle.Walk
	w.Record()
	full.Copies(&w)
	reply.HeadRegistry = w.Witness(full.Registry)
	s.accept(a, reply)

	next := full.Begin(new(merkle.Walk), &a.Head.Header, a.Head.Head)
	op := copyOf(b).SignCounted(seal)
	fx.Must(next.Apply(&op.Structure, op.Hash, false))
	if !next.Vector.Covers(full.Vector) {
		t.Error("one more declaration takes the vector back")
	}
	wantVerdict(t, a, b, verify.Unproven)
}

func TestTheTableIsNotNeededAtTheGenesisOrAtOneHead(t *testing.T) {
	s := newScene(t)
	a := team.Client(alice)
	b := team.Client(bob)
	s.work(copyOf(b), 1)
	s.work(a, 1)
	wantVerdict(t, a, b, verify.Consistent)
	s.sync(b)
	wantVerdict(t, a, b, verify.Consistent)
}

func TestOnlyTheLatestsCounterIsDroppedWithoutALaterRival(t *testing.T) {
	s := newScene(t)
	b := team.Client(bob)
	s.do(b, seal)
	twin := copyOf(b)
	first := b.SignCounted(seal)
	second := b.SignCounted(seal)
	s.work(twin, 2)
	reply := s.replay(b)
	e, i, _ := s.Past.Find(bob, 1)
	reply.Competing = &proof.Competing{Counted: e.Counted[i], Epoch: e.Header.Number, Inclusion: e.List.Prove(format.InclusionProof{}, i)}
	reply.OldHeaders = []proof.HeaderProof{fx.Must(s.Past.HeaderProof(e.Header.Number, s.Size()))}
	got := s.accept(b, reply)
	if !slices.Equal(got.Unknown, []*verify.Op{first}) || !slices.Equal(got.Dropped, []*verify.Op{second}) {
		t.Errorf("with an earlier structure as the rival: %+v", got)
	}
}

// A virtual machine is rolled back with its memory. Its process goes on with the same
// counters and the same declaration, on another branch.
func TestAProcessThatIsRolledBackIsNeverConsistentAcrossAFork(t *testing.T) {
	for _, devices := range []int{5, 100} {
		for _, times := range []int{1, 2} { // that it works after the rollback
			crowd := newCrowd(devices)
			s := scene{crowd.Server(), t}.closing()
			a := crowd.Client(alice)
			b := copyOf(crowd.Client(bob))
			s.work(b, 1)
			rolledBack := *b
			s.fork(s.Size()).work(b, 1)
			s.work(&rolledBack, times)
			s.work(a, 1)
			for _, pair := range [][2]verify.Client{{*a, *b}, {*b, *a}} {
				note := sent(pair[1].Note(crowd.Policy.FS))
				if verdict, err := pair[0].Compare(crowd.Policy.FS, note); verdict != verify.Unproven || err != nil {
					t.Errorf("of %d devices, number %d calls a note from the other branch %v (%v)", devices, pair[0].Device, verdict, err)
				}
			}
		}
	}
}

// newCrowd returns a team in which each user has one device.
func newCrowd(devices int) *fx.Team {
	owners := make([]format.UserID, devices)
	for i := range owners {
		owners[i] = format.UserID(i)
	}
	return fx.NewTeam(owners...)
}

func TestInALargeTeamOnlyTheFirstStructureOfARunDeclares(t *testing.T) {
	c := copyOf(newCrowd(100).Client(bob))
	c.SignCounted(seal)
	c.Uncount()
	if first, second := c.SignCounted(seal), c.SignCounted(seal); !first.Declares || second.Declares {
		t.Errorf("the first declares: %v, and the second: %v", first.Declares, second.Declares)
	}
}

// Without this, a device that has saved and sealed would need a server for each comparison.
func TestASmallTeamsNotesAreConsistentWithNoServer(t *testing.T) {
	s := newScene(t)
	a := copyOf(team.Client(alice))
	b := copyOf(team.Client(bob))
	s.work(b, 3)
	s.work(a, 3)
	wantVerdict(t, a, b, verify.Consistent)
	s.OrderOps(b.SignCounted(seal)) // whose answer is lost
	s.work(a, 1)
	wantVerdict(t, a, b, verify.Consistent)
}

// The original goes on, in the same run and then in another, and its counter covers that of the forked copy.
func TestOneExchangeProvesTheForkOfACopy(t *testing.T) {
	s := newScene(t)
	a := team.Client(alice)
	original := team.Client(bob)
	s.work(original, 1)
	s.work(a, 1)
	forked := copyOf(original)
	forked.Copied = true
	forked.SignCounted(seal)
	forked.Uncount()
	s.fork(s.Size()).work(forked, 1)
	s.work(original, 2)
	s.work(copyOf(original), 2)
	s.work(a, 1)
	wantVerdict(t, a, forked, verify.Forked)
	_, err := compare(a, forked.Note(fs))
	wantAlarm(t, err)
}
