package branch

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// rollBack takes the history back to when Mallory's and Oscar's word still counted.
// It returns what has the two of them forge a state there, and vouch for it.
func rollBack(t *testing.T) (s *stage, forge func()) {
	s, _, size := formerVouchers.stage(t)
	files := s.state().Files
	s.Use(func(h *History) { h.Rewind(size) })
	s.admitsForks.Store(true)
	return s, func() {
		lie := s.state()
		lie.Files = files
		keys := []format.PrivateKey{s.keyOf("mallory"), s.keyOf("oscar")}
		ids := []format.DeviceID{s.deviceOf(keys[0].Public()), s.deviceOf(keys[1].Public())}
		s.Use(func(h *History) {
			h.Forge(lie)
			s.Vouch = func(head format.Head, policy format.Hash) (vouches []format.Vouch) {
				for i, key := range keys {
					v := format.Vouch{Device: ids[i], Base: 1, Size: head.Size}
					v.Signature = key.Sign(v.Claim(policy, head.Root))
					vouches = append(vouches, v)
				}
				return vouches
			}
			s.Before = func(_ *History, request *format.Structure) {
				if request.Op == format.OpAmend {
					s.Vouch = nil // their word ends here
				}
			}
		})
	}
}

func (s *stage) head() (head format.Head) {
	s.Use(func(h *History) { head = h.Head() })
	return head
}

// expireAll has Mallory and Oscar date a horizon at the tip.
func (s *stage) expireAll() {
	head := s.head()
	var marks proof.TimeAttestations
	for _, name := range []string{"mallory", "oscar"} {
		key := s.keyOf(name)
		seal := format.Structure{Device: s.deviceOf(key.Public()), Op: format.OpSeal, View: head}
		seal.Signature = key.Sign(format.StructureClaim(s.genesis.Amendment.Hash(), seal.Hash()))
		marks = append(marks, proof.TimeAttestation{Structure: seal})
	}
	s.Use(func(*History) {
		s.Horizon = head.Size
		s.Marks = marks
	})
}

func (s *stage) wantNoNewGeneration(err, want error) {
	s.t.Helper()
	if generation := s.state().Policy.Settings.Generation; !errors.Is(err, want) || generation != 0 {
		s.t.Errorf("resume has made generation %d on a false state: got %v, want %v", generation, err, want)
	}
}

func TestResumeCatchesAStateForgedAfterItsAudit(t *testing.T) {
	faketime.Test(t, testResumeCatchesAStateForgedAfterItsAudit)
}

func testResumeCatchesAStateForgedAfterItsAudit(t *testing.T) {
	faketime.Parallel(t)
	s, forge := rollBack(t)
	s.as("laptop", func(c *client.Client) {
		// By the time that an audit reports progress, it has chosen where to stop.
		_, err := c.Resume(s.ctx, client.Head(s.head()), sync.OnceFunc(forge))
		s.wantNoNewGeneration(err, client.ErrTampering)
	})
}

func TestResumeRefusesAHorizonAfterItsHead(t *testing.T) {
	faketime.Test(t, testResumeRefusesAHorizonAfterItsHead)
}

func testResumeRefusesAHorizonAfterItsHead(t *testing.T) {
	faketime.Parallel(t)
	s, forge := rollBack(t)
	s.as("laptop", func(c *client.Client) {
		chosen := client.Head(s.head())
		forge()
		s.expireAll()
		_, err := c.Resume(s.ctx, chosen, func() {})
		s.wantNoNewGeneration(err, client.ErrInvalid)
	})
}

func TestASurveyWarnsOfAHorizonThatLostKeysCouldDate(t *testing.T) {
	faketime.Test(t, testASurveyWarnsOfAHorizonThatLostKeysCouldDate)
}

func testASurveyWarnsOfAHorizonThatLostKeysCouldDate(t *testing.T) {
	faketime.Parallel(t)
	s, forge := rollBack(t)
	s.as("laptop", func(c *client.Client) {
		warns := func() bool {
			survey := fx.Must(c.Survey(s.ctx, func() {}))
			return slices.ContainsFunc(survey.Differences, func(line string) bool { return strings.Contains(line, "not audited") })
		}
		size := s.Size()
		if warns() {
			t.Error("there is a warning, though all was audited")
		}
		s.Use(func(h *History) { h.Rewind(size) }) // these servers cannot tell a second survey of the first one's seal
		forge()
		s.expireAll()
		if !warns() {
			t.Error("there is no warning of a forged horizon")
		}
	})
}
