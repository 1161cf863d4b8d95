package hostile_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var hidingTrials = []trial{
	{"quick-hide", (*scene).writes, "fails its replay"},
	{"quick-rejoin", (*scene).reads, "the servers signed a history of"},
	{"quick-hide", (*scene).meetsSilence, client.ErrNoAnswer.Error()},
}

// meetsSilence has the servers fall silent, rather than give themselves away.
func (s *scene) meetsSilence() error {
	s.attack(s.t, "withhold-vouches", s.victim.name)
	return errorOf(s.victim.WriteFile(within(s.t, time.Second), s.dir+"/mine", nil))
}

// noteAtOnce gives the servers no time to seal it.
func (u *user) noteAtOnce() string {
	ctx, cancel := context.WithCancel(u.ctx())
	cancel()
	note, err := u.Note(ctx)
	must(u.t, err)
	return note
}

// mustBothSayForked swaps two users' notes, and returns the second one's alarm.
func mustBothSayForked(t *testing.T, a, b *user) (alarm error) {
	t.Helper()
	notes := []string{b.noteAtOnce(), a.noteAtOnce()}
	for i, u := range []*user{a, b} {
		var verdict client.Verdict
		verdict, alarm = u.Compare(u.ctx(), notes[i])
		if verdict != client.Forked || !isAlarm(alarm) {
			t.Fatalf("%s is told %v: %v", u.name, verdict, alarm)
		}
	}
	return alarm
}

// A read can be given an old answer with a made-up receipt. That is a fork: one exchange of
// notes shows it to both sides, whatever the servers do next, and the victim can never rejoin.
func TestAMadeUpHeadCannotBeLivedDown(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 3, 2*len(hidingTrials))
	for i, c := range hidingTrials {
		t.Run(c.attack, func(t *testing.T) {
			colleague := l.user(t)
			dir := fmt.Sprint("/", i)
			must(t, errorOf(colleague.Apply(colleague.ctx(), client.Mkdir(dir, client.Attr{}))))
			s := l.scene(t, dir, l.user(t), colleague)
			l.attack(t, c.attack, s.victim.name)
			must(t, s.victim.read(s.file, "one"))
			if err := c.act(s); err == nil || !strings.Contains(err.Error(), c.caught) {
				t.Errorf("got %v, want %q", err, c.caught)
			}
			if alarm := mustBothSayForked(t, s.victim, colleague); !strings.Contains(alarm.Error(), "different histories") {
				t.Errorf("the notes alone did not show it: %v", alarm)
			}
			l.stop(t)
			if err := s.reads(); !errors.Is(err, client.ErrTampering) {
				t.Errorf("with honest servers again: %v", err)
			}
		})
	}
}

// Nothing is counted or released after the attack begins, so no vector can show anything.
func TestAMissingPinConvictsTheServers(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 4)
	for _, attack := range []string{"pad", "pin-drop"} {
		t.Run(attack, func(t *testing.T) {
			early, late := l.user(t), l.user(t)
			must(t, errors.Join(early.write("/file", "one"), late.write("/file", "two")))
			report := l.attack(t, "withhold-seals", early.name, late.name)
			victims := late.name
			if attack == "pin-drop" { // there is no fork between the two
				victims += "+" + early.name
			}
			l.attack(t, attack, victims)
			must(t, early.read("/file", "two"))
			for range 3 {
				must(t, late.read("/file", "two"))
				late = late.restarted() // so that it takes no lease
			}
			l.mustHaveStruck(t, report, late)
			if alarm := mustBothSayForked(t, early, late); !strings.Contains(alarm.Error(), "dropped the pin") {
				t.Errorf("the alarm is not for the pin: %v", alarm)
			}
		})
	}
}
