package hostile_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
)

var quickTrials = []trial{
	{"quick-hide", (*scene).writes, "fails its replay"},
	{"quick-rejoin", (*scene).reads, "the servers signed a history of"},
	{"quick-hide", (*scene).cannotSeal, client.ErrNoAnswer.Error()},
}

// cannotSeal has the servers fall silent, rather than give themselves away.
func (s *scene) cannotSeal() error {
	s.attack(s.t, "withhold-vouches", s.victim.name)
	return errorOf(s.victim.WriteFile(within(s.t, time.Second), s.dir+"/mine", nil))
}

// sealingLater is a user whose home has "settings seal auto".
func (l *lab) sealingLater(t *testing.T) *user {
	dir := home.Dir(l.Home(l.unused[0]))
	settings, err := dir.Settings()
	must(t, err)
	settings.SealLater = true
	must(t, dir.SetSettings(settings))
	return l.user(t)
}

// The seal that the answer waits for must lead through the made-up head.
func TestAnAnswerFromAMadeUpHeadIsNeverGivenOut(t *testing.T) {
	t.Parallel()
	attacks := []string{"quick-hide", "quick-rejoin"}
	l := newLab(t, 3, 2*len(attacks))
	for _, attack := range attacks {
		colleague := l.user(t)
		must(t, errorOf(colleague.Apply(colleague.ctx(), client.Mkdir("/"+attack, client.Attr{}))))
		s := l.scene(t, "/"+attack, l.user(t), colleague)
		l.attack(t, attack, s.victim.name)
		if err := s.reads(); !errors.Is(err, client.ErrTampering) {
			t.Errorf("%s: %v", attack, err)
		}
		l.stop(t)
	}
}

// If results are sealed later, one quick read can be given an old answer. After that the
// victim finishes nothing, agrees with nobody, and can never rejoin.
func TestAMadeUpHeadCannotBeLivedDown(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3, 2*len(quickTrials))
	for i, c := range quickTrials {
		t.Run(c.attack, func(t *testing.T) {
			colleague := l.user(t)
			dir := fmt.Sprint("/", i)
			must(t, errorOf(colleague.Apply(colleague.ctx(), client.Mkdir(dir, client.Attr{}))))
			s := l.scene(t, dir, l.sealingLater(t), colleague)
			l.attack(t, c.attack, s.victim.name)
			must(t, s.victim.read(s.file, "one"))
			if err := c.act(s); err == nil || !strings.Contains(err.Error(), c.caught) {
				t.Errorf("got %v, want %q", err, c.caught)
			}

			theirs := colleague.seal()
			mine, err := s.victim.Note(within(t, time.Second))
			must(t, err)
			if verdict, _ := s.victim.Compare(within(t, time.Second), theirs); verdict == client.Consistent {
				t.Error("the victim was told consistent")
			}
			if verdict, _ := colleague.Compare(colleague.ctx(), mine); verdict == client.Consistent {
				t.Error("the colleague was told consistent")
			}
			l.stop(t)
			if err := s.reads(); !errors.Is(err, client.ErrTampering) {
				t.Errorf("with honest servers again: %v", err)
			}
		})
	}
}
