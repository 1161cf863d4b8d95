package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestResumeTakesNoForgedEpochThatIsSaidToBeLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		afterHead, showsNoStart bool
		want                    error
	}{
		"before the head": {want: client.ErrUnaudited},
		"after the head":  {afterHead: true, want: client.ErrInvalid},
		"with no end":     {showsNoStart: true},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			s, forge := rollBack(t)
			s.as("laptop", func(c *client.Client) {
				chosen := s.head()
				forge()
				s.Use(func(h *History) {
					s.LostUpTo = h.Head().Size
					s.ShowsNoStart = test.showsNoStart
					if !test.afterHead {
						chosen = h.Head()
					}
				})
				_, err := c.Resume(s.ctx, client.Head(chosen), func() {})
				isWanted := test.want == nil || errors.Is(err, test.want)
				if generation := s.state().Policy.Settings.Generation; err == nil || !isWanted || generation != 0 {
					t.Errorf("resume has made generation %d: got %v, want %v", generation, err, test.want)
				}
			})
		})
	}
}

// The survey has replayed a true history. The servers then show another that is longer, and has a false state where that one ended.
func TestResumeSkipsNothingThatItsHomeHasNotReplayed(t *testing.T) {
	faketime.Test(t, testResumeSkipsNothingThatItsHomeHasNotReplayed)
}

func testResumeSkipsNothingThatItsHomeHasNotReplayed(t *testing.T) {
	faketime.Parallel(t)
	s, forge := rollBack(t)
	s.as("laptop", func(c *client.Client) {
		size := s.Size()
		survey := fx.Must(c.Survey(s.ctx, func() {}))
		s.Use(func(h *History) { h.Rewind(size - 1) })
		for forge(); s.Size() <= survey.Head.Size; {
			forge()
		}
		_, err := c.Resume(s.ctx, client.Head(s.head()), func() {})
		s.wantNoNewGeneration(err, client.ErrTampering)
	})
}
