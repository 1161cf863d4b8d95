package verify_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var jobTeam = fx.NewPresentTeam(0, 1, 2, 2, 3)

// jobScene returns a history in which Bob has made a token for everything.
func jobScene(t *testing.T) (s scene, maker *verify.Client, grant *format.TokenGrant) {
	s = scene{jobTeam.Server(), t}.closing()
	maker = jobTeam.Client(bob)
	grant = jobTeam.Token(format.TokenGrant{Maker: bob, Dirs: []format.Path{nil}, Expires: 1000})
	s.do(maker, fx.CreateToken(maker.Policy, grant))
	return s, maker, grant
}

func (s scene) countersign(c *verify.Client) {
	s.sync(c)
	c.Stored = c.Newest().Head()
	s.Release(c.ReleaseSigner([16]byte{})())
}

func compareJobs(reader, author *verify.Client) (verify.Verdict, error) {
	trial := *reader
	return trial.Compare(jobTeam.Policy.FS, sent(author.Note(jobTeam.Policy.FS)))
}

func TestAJobsNoteProvesItsForkOnceItIsCountersigned(t *testing.T) {
	s, maker, grant := jobScene(t)
	other := s.fork(s.Size())
	job, reader := jobTeam.JobClient(grant, "job"), jobTeam.Client(alice)
	s.save(job, fx.Write("f", 1))
	s.do(job, seal)
	if tally := s.History.Tip().State.Tally; tally.Seen.At(job.Device) != 0 || len(s.Writer.PinsOf(job.Device)) > 0 {
		t.Fatal("the job is in the tally")
	}
	for range 10 {
		other.countersign(reader) // which ends her own pins
		other.read(reader, stat("f"))
	}
	if verdict, err := compareJobs(reader, job); verdict != verify.Unproven || err != nil {
		t.Fatalf("with no countersignature, %v: %v", verdict, err)
	}
	s.countersign(jobTeam.Client(mallory))
	s.countersign(jobTeam.Client(mallory2))
	s.sync(job)
	if job.Countersigned() >= job.FinishedSize {
		t.Fatal("one user has countersigned for two")
	}
	s.countersign(maker)
	s.sync(job)
	if job.Countersigned() < job.FinishedSize {
		t.Fatal("two users have not countersigned")
	}
	for _, pair := range [][2]*verify.Client{{job, reader}, {reader, job}} {
		verdict, err := compareJobs(pair[0], pair[1])
		alarm, _ := errors.AsType[*verify.Alarm](err)
		if verdict != verify.Forked || alarm == nil || alarm.Evidence.SeenConflict == nil {
			t.Fatalf("%v: %v", verdict, err)
		}
		alarm.Amendments = []format.Amendment{jobTeam.Genesis.Amendment}
		if _, err := sent(alarm).Check(); err != nil {
			t.Fatal(err)
		}
		tally := &alarm.Evidence.SeenConflict[0].Window.Tally
		tally.Seen = tally.Seen.Raise(oscar, 1)
		if _, err := sent(alarm).Check(); err == nil {
			t.Fatal("a tally that nobody signed passes as evidence")
		}
	}
}

func TestAKilledJobsNoteIsNeitherAnAlarmNorConsistent(t *testing.T) {
	s, _, grant := jobScene(t)
	other := s.fork(s.Size())
	job := jobTeam.JobClient(grant, "job")
	s.read(job, stat(""))
	onlyRead := *job
	s.do(job, seal)
	for _, side := range []scene{s, other} {
		reader := jobTeam.Client(alice)
		for range 5 {
			side.do(reader, seal)
		}
		for _, killed := range []*verify.Client{&onlyRead, job} {
			if verdict, err := compareJobs(reader, killed); verdict != verify.Unproven || err != nil {
				t.Errorf("%v: %v", verdict, err)
			}
		}
	}
}

func TestAJobLearnsThatItsSlotWasTaken(t *testing.T) {
	s, _, grant := jobScene(t)
	loser, winner := jobTeam.JobClient(grant, "loser"), jobTeam.JobClient(grant, "winner")
	s.sync(loser)
	loser.SignCounted(fx.Update(loser.Policy, fx.Write("late", 1)))
	s.save(winner, fx.Write("f", 1))
	s.save(winner, fx.Write("f", 2))
	if err := s.Saver.Checkpoint(func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	s.Restart()
	if got := s.accept(loser, s.replay(loser)); len(got.Dropped) != 1 {
		t.Fatalf("%d dropped, and %d unknown", len(got.Dropped), len(got.Unknown))
	}
	s.save(loser, fx.Write("late", 1))
}

func TestAnEpochIsFalseIfItsJobDidNotSign(t *testing.T) {
	s, maker, grant := jobScene(t)
	thief := jobTeam.JobClient(grant, "job")
	thief.Key = fx.Key("thief")
	s.OrderOps(thief.SignCounted(fx.Update(thief.Policy, fx.Write("f", 1))))
	err := s.refused(maker, s.replay(maker))
	if alarm, _ := errors.AsType[*verify.Alarm](err); alarm == nil || alarm.Evidence.FalseEpoch == nil {
		t.Fatal(err)
	}
}

func TestAJobsVouchDoesNotCount(t *testing.T) {
	s, _, grant := jobScene(t)
	job, reader := jobTeam.JobClient(grant, "job"), jobTeam.Client(alice)
	reply := s.jump(reader)
	reply.Vouches[0] = proof.VouchProof{Vouch: *s.accept(job, s.replay(job)).Vouch}
	s.reject(reader, reply)
	s.accept(reader, s.jump(reader))
}

func TestAJobStartsFromItsTokensHead(t *testing.T) {
	s, maker, grant := jobScene(t)
	older := s.fork(s.Size())
	s.save(maker, fx.Write("f", 1))
	job := jobTeam.JobClient(grant, "job")
	job.DurableState = fx.Must(verify.NewJobState(jobTeam.Policy.FS, &maker.Head, s.History.Amendments(0, 1)))
	if verdict, err := compareJobs(maker, job); verdict == verify.Forked || err != nil {
		t.Fatalf("before its first reply, %v: %v", verdict, err)
	}
	for older.Size() <= job.Size() {
		older.read(jobTeam.Client(alice), stat("f"))
	}
	vouched := older.Vouched(older.Size(), older.Vouch(alice, older.Size()), older.Vouch(mallory, older.Size()))
	older.NewTally = true
	if _, err := job.Accept(older.Answer(job, vouched, 0, nil)); !errors.Is(err, verify.ErrProof) {
		t.Fatalf("a history that lacks the token's head: %v", err)
	}
	s.NewTally = true
	s.save(job, fx.Write("g", 1))
}
