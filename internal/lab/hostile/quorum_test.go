package hostile_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var quorumTrials = []trial{
	{"quorum-forge", (*scene).keepsBusy, "fails its replay"},
	{"quorum-pad", (*scene).keepsBusy, "fails its replay"},
	{"quorum-withhold", (*scene).stallsEvenAfterARestart, client.ErrNoAnswer.Error()},
}

// stallPatience is how long a read may take before the victim counts as stalled.
const stallPatience = 3 * time.Second

// keepsBusy reads until that fails, or until the victim has been fooled for too long.
func (s *scene) keepsBusy() error {
	for limit := time.Now().Add(10 * time.Second); time.Now().Before(limit); {
		if _, err := s.victim.Stat(within(s.t, stallPatience), s.file); err != nil {
			return err
		}
	}
	return nil
}

func (s *scene) stallsEvenAfterARestart() error {
	if err := s.keepsBusy(); !errors.Is(err, client.ErrNoAnswer) {
		return err
	}
	s.victim = s.victim.restarted()
	return errorOf(s.victim.Stat(within(s.t, stallPatience), s.file))
}

func TestABusyDeviceFindsOutColludingVouchers(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	if testing.Short() {
		t.Skip("a device has to be busy for some seconds")
	}
	for _, c := range quorumTrials {
		t.Run(c.attack, func(t *testing.T) {
			t.Parallel()
			l := newLab(t, 1, 2)
			s := l.scene(t, "", l.user(t), l.user(t))
			ctx := s.victim.ctx()
			for pace := time.Tick(20 * time.Millisecond); s.victim.Status().SpotChance < 1; <-pace {
				must(t, errorOf(s.victim.Stat(ctx, s.file)))
			}
			l.attack(t, c.attack, s.victim.name)
			began := time.Now()
			err := c.act(s)
			if err == nil || !strings.Contains(err.Error(), c.caught) {
				t.Fatalf("got %v, want %q", err, c.caught)
			}
			t.Logf("after %v: %v", time.Since(began), err)
		})
	}
}
