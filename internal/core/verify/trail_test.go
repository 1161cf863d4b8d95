package verify_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// pad adds empty epochs.
func (s scene) pad(epochs int) {
	for range epochs {
		s.Order(nil)
	}
}

// follow is accept for a client that keeps its trail.
func (s scene) follow(c *verify.Client, r *proof.Reply) {
	s.t.Helper()
	var kept []verify.Trail
	if a := s.accept(c, r); a.Trail != nil {
		kept = append(kept, verify.Trail{Before: a.TrailFrom.Frontier(), Parts: a.Trail})
	}
	if c.KeptTrails != nil {
		kept = slices.AppendSeq(kept, c.KeptTrails)
	}
	c.KeptTrails = slices.Values(kept)
}

// twoJobs returns a job that has succeeded on a history, and one that has done so on a branch of its own.
func twoJobs(t *testing.T) (s scene, honest, forked *verify.Client) {
	s, _, grant := jobScene(t)
	s.pad(3) // or the jobs would end at a power of two, where even a long jump shows the root
	honest, forked = jobTeam.JobClient(grant, "honest"), jobTeam.JobClient(grant, "forked")
	for job, side := range map[*verify.Client]scene{honest: s, forked: s.fork(s.Size())} {
		side.save(job, fx.Write("f", 1))
		side.do(job, seal)
	}
	return s, honest, forked
}

func TestATrailJudgesAJobsNoteHoweverItsReaderWentOn(t *testing.T) {
	for seed := range seeded.Seeds(t, 20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, honest, forked := twoJobs(t)
		reader := jobTeam.Client(alice)
		for range 1 + random.IntN(6) {
			s.pad(random.IntN(100))
			op := ask(reader, stat(""))
			s.Ticket(op)
			s.follow(reader, []func(*verify.Client, ...*verify.Op) *proof.Reply{s.jump, s.replay}[random.IntN(2)](reader, op))
		}
		if verdict, err := compareJobs(reader, honest); verdict != verify.Consistent || err != nil {
			t.Errorf("seed %d: the honest job is %v: %v", seed, verdict, err)
		}
		_, found := compareJobs(reader, forked)
		_, told := forked.Compare(jobTeam.Policy.FS, sent(reader.Note(jobTeam.Policy.FS, forked.Newest().Size())))
		for _, err := range []error{found, told} {
			alarm, ok := err.(*verify.Alarm)
			if !ok {
				t.Fatalf("seed %d: the reader finds %v, and the job is told %v", seed, found, told)
			}
			alarm.Amendments = []format.Amendment{jobTeam.Genesis.Amendment}
			if _, err := sent(alarm).Check(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	}
}

func TestAJumpNeedsTheTrueHashOfEachEpoch(t *testing.T) {
	s, reader := newScene(t), team.Client(alice)
	s.pad(20)
	for _, spoil := range []func([]format.Hash) []format.Hash{
		func([]format.Hash) []format.Hash { return nil },
		func(l []format.Hash) []format.Hash { return l[1:] },
		func(l []format.Hash) []format.Hash { return append(l, l[0]) },
		func(l []format.Hash) []format.Hash { l[7][0]++; return l },
	} {
		r := s.jump(reader)
		r.Leaves = spoil(r.Leaves)
		s.reject(reader, r)
	}
	s.accept(reader, s.jump(reader))
}

func TestAFalseTrailRaisesNoAlarmAndHidesNoFork(t *testing.T) {
	s, honest, forked := twoJobs(t)
	s.pad(30)
	reader := jobTeam.Client(alice)
	op := ask(reader, stat(""))
	s.Ticket(op)
	s.follow(reader, s.jump(reader, op))
	whole := slices.Collect(reader.KeptTrails)[0]
	for i := range whole.Parts {
		for _, part := range []verify.Subtree{{}, {Level: 1, Root: whole.Parts[i].Root}, {Level: 63}, {Level: 200}} {
			spoilt := verify.Trail{Before: whole.Before, Parts: slices.Clone(whole.Parts)}
			spoilt.Parts[i] = part
			reader.KeptTrails = slices.Values([]verify.Trail{spoilt})
			for _, job := range []*verify.Client{honest, forked} {
				if verdict, err := compareJobs(reader, job); verdict != verify.Unproven || err != nil {
					t.Fatalf("with %v as part %d, %v: %v", part, i, verdict, err)
				}
			}
		}
	}
}

// askServers has a reader whom a note has left unproven get the proof that it waits for.
func (s scene) askServers(reader *verify.Client) error {
	s.t.Helper()
	if len(reader.PendingNotes) != 1 {
		s.t.Fatalf("the reader has %d floors", len(reader.PendingNotes))
	}
	return reader.ConfirmPendingNote(&reader.Head, s.History.ConsistencyProof(reader.PendingNotes[0].Head.Size(), reader.Size()))
}

func TestAJobsForkBeyondTheTrailHoldsItsReaderUntilAnAnswerRaisesTheAlarm(t *testing.T) {
	s, _, forked := twoJobs(t)
	s.pad(int(proof.TrailReach(0)))
	reader := jobTeam.Client(alice)
	s.follow(reader, s.jump(reader))
	if verdict, err := reader.Compare(jobTeam.Policy.FS, sent(forked.Note(jobTeam.Policy.FS))); verdict != verify.Unproven || err != nil {
		t.Fatalf("the reader is told %v: %v", verdict, err)
	}
	wantReason(t, s.askServers(reader), "they have forked it")
}

// swollenFork returns what Bob is told by the note with which Alice answers his. She has too many pins for a note, and has jumped over some epochs.
func swollenFork(t *testing.T, epochs int) verify.Verdict {
	left, a, b := newScene(t), team.Client(alice), team.Client(bob)
	right := left.fork(left.Size())
	right.pad(1)
	right.read(b, stat("f"))
	left.pad(epochs)
	left.follow(a, left.jump(a))
	left.follow(a, left.swollen(a, 70_000))
	if verdict, err := compare(a, b.Note(fs)); verdict != verify.Forked {
		t.Fatalf("the longer side is told %v: %v", verdict, err)
	}
	verdict, err := compare(b, a.Note(fs, b.Receipt.Size()))
	wantAlarm(t, err)
	return verdict
}

func TestANoteWithNoWindowShowsItsForkByItsTrail(t *testing.T) {
	if verdict := swollenFork(t, 500); verdict != verify.Forked {
		t.Error(verdict)
	}
}

func TestANoteWithNoWindowShowsAForkBeyondItsTrail(t *testing.T) {
	if verdict := swollenFork(t, int(proof.TrailReach(0))+1); verdict != verify.Forked {
		t.Error(verdict)
	}
}

// BenchmarkLongestTrail has a device come back from the longest absence for which it gets every epoch's hash.
func BenchmarkLongestTrail(b *testing.B) {
	s := newScene(b)
	s.pad(int(proof.TrailReach(0)))
	for _, name := range []string{"within reach", "beyond it"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := team.Client(alice)
				s.accept(c, s.jump(c))
			}
			b.ReportMetric(float64(len(codec.Encode(s.jump(team.Client(alice))))), "bytes")
		})
		s.pad(1)
	}
}

// honestAfter returns Alice and Bob's unsealed note, once his pin has ended and she has jumped over some epochs.
func honestAfter(t *testing.T, epochs int) (scene, *verify.Client, *verify.Note) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.pad(3)
	s.read(b, stat("f"))
	note := b.Note(fs)
	s.countersign(b)
	s.pad(epochs)
	op := ask(a, stat(""))
	s.Ticket(op)
	s.follow(a, s.jump(a, op))
	return s, a, note
}

func TestATrailJoinsAnHonestNoteWhosePinHasEnded(t *testing.T) {
	_, a, note := honestAfter(t, 500)
	if verdict := fx.Must(compare(a, note)); verdict != verify.Consistent {
		t.Error(verdict)
	}
}

func TestOneAnswerJoinsAnHonestNoteFromBeyondTheTrail(t *testing.T) {
	s, a, note := honestAfter(t, int(proof.TrailReach(0)))
	if verdict, err := a.Compare(fs, sent(note)); verdict != verify.Unproven || err != nil {
		t.Fatalf("Alice is told %v: %v", verdict, err)
	}
	if err := s.askServers(a); err != nil || len(a.PendingNotes) > 0 {
		t.Errorf("she still has %d floors: %v", len(a.PendingNotes), err)
	}
}

func TestTheWindowAndWhatItLeftBehindShowEveryEpoch(t *testing.T) {
	for seed := range seeded.Seeds(t, 3) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, reader, unmoved := newScene(t), team.Client(alice), 0
		for range 150 {
			s.pad(random.IntN(2) * random.IntN(2) * random.IntN(8))
			op := ask(reader, stat(""))
			s.Ticket(op)
			start, reply := reader.Window.Start(), s.jump
			if random.IntN(10) == 0 {
				reply = s.replay
			}
			if s.follow(reader, reply(reader, op)); reader.Window.Start() == start {
				unmoved++
			}
			size := 2 + random.Uint64N(s.Size())
			if size+64 > s.Size() { // a note shows the last ones in any case
				continue
			}
			if trail := reader.Note(fs, size).Trail; trail == nil || trail.Before.Head() != s.History.Head(size) {
				t.Fatalf("seed %d: at size %d, the trail does not show size %d", seed, s.Size(), size)
			}
		}
		if unmoved == 0 {
			t.Errorf("seed %d: the window moved with each reply", seed)
		}
	}
}
