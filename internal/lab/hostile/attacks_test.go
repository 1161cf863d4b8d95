package hostile_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/hostile"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A scene has a victim and a colleague who is not attacked. The colleague has
// saved "one" and then "two" in file, and the victim has seen only "one".
type scene struct {
	*lab
	t                 *testing.T
	victim, colleague *user
	dir, file         string
}

func (l *lab) scene(t *testing.T, dir string, victim, colleague *user) *scene {
	s := &scene{l, t, victim, colleague, dir, dir + "/file"}
	must(t, colleague.write(s.file, "one"))
	must(t, victim.read(s.file, "one"))
	victim.seal()
	s.victim = victim.restarted() // or it might be sent the next epochs, to vouch for
	must(t, colleague.write(s.file, "two"))
	colleague.seal()
	return s
}

// What victims do once they are under attack. Each returns the first error.

func (s *scene) reads() error  { return s.victim.read(s.file, "two") }
func (s *scene) writes() error { return s.victim.write(s.dir+"/mine", "mine") }
func (s *scene) lists() error  { return errorOf3(s.victim.ReadDir(s.victim.ctx(), s.dir)) }

func errorOf3[T, U any](_ T, _ U, err error) error { return err }

func (s *scene) readsTwice() error {
	if err := s.reads(); err != nil {
		return err
	}
	return s.reads()
}

// worksApart has both sides finish an update.
func (s *scene) worksApart() error {
	must(s.t, s.writes())
	must(s.t, s.colleague.write(s.dir+"/theirs", "theirs"))
	s.colleague.seal()
	return s.reads()
}

// readsApart has the colleague read, and so release its pins, until the victim cannot save.
func (s *scene) readsApart() (err error) {
	for ctx := s.victim.ctx(); err == nil && ctx.Err() == nil; err = s.writes() {
		must(s.t, s.colleague.read(s.file, "two"))
	}
	return err
}

// sendsMarkedNote works until the victim's note has its last line twice, and sees that it is still read.
func (s *scene) sendsMarkedNote() error {
	must(s.t, s.worksApart())
	for range 100 {
		note := s.victim.seal()
		if strings.Contains(strings.ReplaceAll(note, "\n", ""), "ENDFORKGUARDNOTE") {
			return errorOf(device.ParseNote(note))
		}
		must(s.t, s.writes())
	}
	return errors.New("no note had the marker")
}

// isToldNotSaved has the colleague read what the victim could not save. The victim does nothing more.
func (s *scene) isToldNotSaved() error {
	if err := s.writes(); !errors.Is(err, client.ErrNotSaved) {
		return fmt.Errorf("the victim is told: %v", err)
	}
	return s.colleague.read(s.dir+"/mine", "mine")
}

// returns starts the victim's client anew, after a first step that must work.
func returns(first func(*scene) error) func(*scene) error {
	return func(s *scene) (err error) {
		must(s.t, first(s))
		s.victim = s.victim.restarted()
		for ctx := s.victim.ctx(); err == nil && ctx.Err() == nil; {
			err = s.reads()
		}
		return err
	}
}

func (s *scene) pipelines() error {
	ctx := s.victim.ctx()
	var pending []*client.Pending
	for _, name := range []string{"/copy", "/delete"} {
		if p, err := s.victim.Submit(ctx, client.Mkdir(s.dir+name, client.Attr{})); err == nil {
			pending = append(pending, p)
		}
	}
	for _, p := range pending {
		if errorOf(p.Wait(ctx)) == nil {
			s.t.Error("an update was saved although it, or the one before, was void")
		}
	}
	return s.reads()
}

// waits reads until no answer comes, and the adversary says that it held one back.
func (s *scene) waits() error {
	return s.waitsIn(func(ctx context.Context) context.Context { return ctx })
}

func (s *scene) waitsForASeal() error { return s.waitsIn(client.SealFirst) }

func (s *scene) waitsIn(mode func(context.Context) context.Context) error {
	for limit := s.victim.ctx(); limit.Err() == nil; {
		_, err := s.victim.Stat(mode(within(s.t, 700*time.Millisecond)), s.file)
		if reports, _ := s.Adversary().Reports(limit); err != nil && reports[len(reports)-1].Strikes > 0 {
			return err
		}
	}
	return nil
}

// A trial is one way to meet an attack, with the words of the check that stops it.
type trial struct {
	attack string
	act    func(*scene) error
	caught string
}

var trials = []trial{
	{"fork", (*scene).worksApart, ""},
	{"rollback", (*scene).reads, "the servers signed a history of"},
	{"reorder", (*scene).reads, "the servers signed a history"},
	{"corrupt", (*scene).reads, "does not match the hash tree"},
	{"alter-block", (*scene).reads, "only altered copies"},
	{"alter-entry", (*scene).reads, "does not match the hash tree"},
	{"alter-listing", (*scene).lists, "does not match the hash tree"},
	{"absent", (*scene).reads, "does not match the hash tree"},
	{"omit-proof", (*scene).reads, "leaves out a part"},
	{"stale-read", (*scene).reads, "ticket is not in the history"},
	{"quick-unsigned", (*scene).reads, "no node signed the receipt"},
	{"receipt-other", (*scene).reads, "a receipt's ticket is not in the history"},
	{"list-ignored", (*scene).reads, "a state that may lack an update"},
	{"list-withheld", (*scene).reads, "a state that may lack an update"},
	{"list-cut", (*scene).reads, "no node signed the receipt"},
	{"leaf-gap", (*scene).reads, "a receipt is not in the history"},
	{"list-false", (*scene).writes, "do not lead to its results"},
	{"state-false", (*scene).reads, "does not match the hash tree"},
	{"early-ack", (*scene).writes, "without a receipt that covers it"},
	{"pin-drop", (*scene).worksApart, ""},
	{"pin-false", (*scene).reads, "do not lead to its results"},
	{"seen-false", (*scene).reads, "do not lead to its results"},
	{"release-forged", (*scene).reads, "that its device did not sign"},
	{"release-foreign", (*scene).readsApart, "a release that"},
	{"fake-ack", (*scene).writes, "acknowledged update is not in the history"},
	{"drop", returns((*scene).writes), "the servers signed a history of"},
	{"refuse", (*scene).writes, "do not lead to its results"},
	{"replay", (*scene).reads, "not its device's next"},
	{"stale-file", (*scene).reads, "do not lead to its results"},
	{"void", (*scene).pipelines, "do not lead to its results"},
	{"fork-devices", (*scene).worksApart, ""},
	{"pad", (*scene).worksApart, ""},
	{"copy", (*scene).worksApart, ""},
	{"fork-marker", (*scene).sendsMarkedNote, ""},
	{"fork-void", (*scene).isToldNotSaved, ""},
	{"fork-client-crash", (*scene).worksApart, ""},
	{"fork-node-crash", (*scene).worksApart, ""},
	{"freeze", returns((*scene).reads), "the servers signed a history of"},
	{"merge", (*scene).worksApart, "signed on"},
	{"straddle", (*scene).readsTwice, "the servers signed a history of"},
	{"withhold-seals", (*scene).waitsForASeal, ""},
	{"withhold-vouches", (*scene).waits, ""},
	{"withhold-proofs", (*scene).waits, ""},
	{"forge-vouch", (*scene).reads, "too few users vouch"},
	{"reuse-vouch", (*scene).reads, "too few users vouch"},
	{"collude", (*scene).reads, "too few users vouch"},
}

func TestEveryAttackHasATrial(t *testing.T) {
	for _, a := range hostile.Attacks {
		if a.Name != "random" && !hasHoldTrial(a.Name) && !slices.ContainsFunc(slices.Concat(trials, heists, hidingTrials, quorumTrials, []trial{falsePast}), func(c trial) bool { return c.attack == a.Name }) {
			t.Errorf("nothing tests %s", a.Name)
		}
	}
}

func TestAttacksAreCaught(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 3, len(trials)+1)
	colleague := l.user(t)
	for _, c := range trials {
		t.Run(c.attack, func(t *testing.T) {
			must(t, errorOf(colleague.Apply(colleague.ctx(), client.Mkdir("/"+c.attack, client.Attr{}))))
			l.scene(t, "/"+c.attack, l.user(t), colleague).run(c)
		})
	}
}

// run holds an attack to its Outcome, while it lasts and afterwards.
func (s *scene) run(c trial) {
	t := s.t
	attack, err := hostile.Find(c.attack)
	must(t, err)
	report := s.attack(t, c.attack, s.victim.name)
	defer s.Adversary().Stop(context.Background())
	err = c.act(s)
	s.mustHaveStruck(t, report, s.victim)

	ok := false
	switch tampering := errors.Is(err, client.ErrTampering); attack.Shows {
	case hostile.Rejected:
		ok = tampering && !isAlarm(err)
	case hostile.Alarmed:
		ok = isAlarm(err)
	case hostile.Stalled:
		ok = errors.Is(err, client.ErrNoAnswer) && !tampering
	case hostile.Forked:
		must(t, err)
		var verdict client.Verdict
		verdict, err = s.victim.Compare(s.victim.ctx(), s.colleague.seal())
		ok = verdict == client.Forked && isAlarm(err)
	}
	if !ok || !strings.Contains(err.Error(), c.caught) {
		t.Fatalf("got %v; want outcome %d, with %q", err, attack.Shows, c.caught)
	}

	s.stop(t)
	lasting := attack.Shows == hostile.Alarmed || attack.Shows == hostile.Forked
	if err := s.reads(); lasting && !isAlarm(err) || !lasting && err != nil {
		t.Errorf("with honest servers again: %v", err)
	}
	must(t, s.colleague.read(s.file, "two"))
}

func TestOneUsersDevicesAreForked(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 1)
	admin, desktop, home := l.admin(t), l.user(t), t.TempDir()
	request, err := client.NewDevice(home, desktop.name, "laptop", nil)
	must(t, err)
	must(t, errors.Join(client.Accept(home, admin.Invitation()), admin.Enrol(admin.ctx(), request)))
	laptop := open(t, desktop.name, client.Options{Home: home})
	must(t, desktop.write("/file", "one"))

	l.attack(t, "fork-devices", desktop.name)
	must(t, desktop.write("/file", "two"))
	must(t, laptop.read("/file", "one"))
	if verdict, err := laptop.Compare(laptop.ctx(), desktop.seal()); verdict != client.Forked {
		t.Errorf("%v, %v", verdict, err)
	}
}

// Whether or not the update got out before the crash, it applies once on the
// branch, and the restart neither raises an alarm nor hides the fork.
func TestAForkOutlivesAClientsCrash(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 2)
	s := l.scene(t, "", l.user(t), l.user(t))
	l.attack(t, "fork-client-crash", s.victim.name)
	must(t, errorOf(s.victim.Submit(s.victim.ctx(), client.Mkdir("/once", client.Attr{}))))
	s.victim = s.victim.restarted()
	s.dir = "/once"
	must(t, s.writes())
	must(t, s.colleague.write("/theirs", "theirs"))
	s.victim.seal()
	if verdict, err := s.victim.Compare(s.victim.ctx(), s.colleague.seal()); verdict != client.Forked {
		t.Errorf("%v, %v", verdict, err)
	}
}

func TestBadOrders(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 1)
	for _, o := range []hostile.Order{{Name: "nonsense"}, {Name: "fork", Users: []string{"nobody"}}, {Name: "replay"}} {
		if _, err := l.Adversary().Start(within(t, patience), o); err == nil || errors.Is(err, hostile.ErrNothing) != (o.Name == "replay") {
			t.Errorf("%v: %v", o, err)
		}
	}
	must(t, l.user(t).write("/file", "nobody is left waiting"))
}
