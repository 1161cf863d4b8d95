package branch

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// vouchWith has the servers vouch for every tip with keys that they hold.
func (s *stage) vouchWith(names ...string) {
	keys := map[format.DeviceID]format.PrivateKey{}
	for _, name := range names {
		key := s.keyOf(name)
		keys[s.deviceOf(key.Public())] = key
	}
	s.Use(func(*History) {
		s.Vouch = func(head format.Head, policy format.Hash) (vouches []format.Vouch) {
			for id, key := range keys {
				v := format.Vouch{Device: id, Base: 1, Size: head.Size}
				v.Signature = key.Sign(v.Claim(policy, head.Root))
				vouches = append(vouches, v)
			}
			return vouches
		}
	})
}

// forgeFiles adds a false epoch with the files of another state.
func (s *stage) forgeFiles(of state.State) {
	lie := s.state()
	lie.Files = of.Files
	s.Use(func(h *History) { h.Forge(lie) })
}

// A withdrawal is a history on which the laptop took the right to vouch from Mallory
// and Oscar. Bob has seen that, and the founder has not. The servers have gone back
// to just before it.
type withdrawal struct {
	*stage
	evil      state.State
	amendment []format.Counted
}

func newWithdrawal(t *testing.T) *withdrawal {
	w := &withdrawal{stage: newStage(t)}
	w.as("founder", func(c *client.Client) {
		w.enrol(c, "laptop", "bob", "dave", "mallory", "oscar")
		w.ok(c.AddToGroup(w.ctx, "staff", "alice", "bob", "dave"))
		fx.Must(c.WriteFile(w.ctx, "/build.sh", []byte(evilScript)))
		w.evil = w.state()
		fx.Must(c.WriteFile(w.ctx, "/build.sh", []byte(trueScript)))
	})
	w.as("laptop", func(c *client.Client) { w.ok(c.SetVoucherGroup(w.ctx, "staff")) })
	w.as("bob", func(c *client.Client) { fx.Must(c.Stat(w.ctx, "/build.sh")) })
	since := w.state().Policy.LastAmendedIn()
	w.Use(func(h *History) {
		w.amendment = h.epochs[since].Counted
		h.Rewind(since)
		w.ShowLatest = true
	})
	w.admitsForks.Store(true)
	return w
}

// withdrawAgain orders the laptop's amendment in a new place.
func (w *withdrawal) withdrawAgain() {
	w.Use(func(h *History) {
		w.Vouch = nil
		h.Order(Random(), w.amendment...)
	})
	if w.state().Policy.Settings.VoucherGroup == 0 {
		w.t.Error("the amendment did not apply again")
	}
}

// leadPastForgery has devices jump to the present tip, on the word of Mallory and
// Oscar, whenever they come with an empty memory.
func (s *stage) leadPastForgery(names ...string) {
	head := s.head()
	policy := s.state().Policy.Hash
	jump := s.Jump(1, 0)
	jump.Vouches = []proof.VouchProof{{Vouch: s.vouch("mallory", head, policy)}, {Vouch: s.vouch("oscar", head, policy)}}
	lead := script(func(conn *wire.Conn, c *Cursor) bool {
		if c.Size > 1 {
			return true
		}
		c.Size = head.Size
		return conn.Send(wire.KindReply, jump) == nil
	})
	for _, name := range names {
		s.scripts.Store(s.keyOf(name).Public(), lead)
	}
}

// wantNoRecovery has a device try to recover, and to read.
func (s *stage) wantNoRecovery(c *client.Client) {
	s.t.Helper()
	_, recoverErr := c.Recover(s.ctx)
	got, _, err := c.ReadFile(s.ctx, "/build.sh")
	if !errors.Is(recoverErr, client.ErrNoResume) || !errors.Is(err, client.ErrTampering) {
		s.t.Errorf("recovery gives %v, and then a read gives %q: %v", recoverErr, got, err)
	}
}

func TestResumeRefusesAHorizonThatLostKeysCouldDate(t *testing.T) {
	for name, hide := range map[string]func(*withdrawal){
		"while their rights stand":     func(*withdrawal) {},
		"with the withdrawal repeated": (*withdrawal).withdrawAgain,
	} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w := newWithdrawal(t)
			w.forgeFiles(w.evil)
			w.expireAll()
			w.leadPastForgery("laptop", "bob")
			hide(w)
			w.as("laptop", func(c *client.Client) {
				_, err := c.Resume(w.ctx, client.Head(w.head()), func() {})
				w.wantNoNewGeneration(err, client.ErrUnaudited)
			})
			w.as("bob", w.wantNoRecovery)
		})
	}
}

func TestAnAdministratorCanAcceptWhatWasNotAudited(t *testing.T) {
	faketime.Test(t, testAnAdministratorCanAcceptWhatWasNotAudited)
}

func testAnAdministratorCanAcceptWhatWasNotAudited(t *testing.T) {
	faketime.Parallel(t)
	w := newWithdrawal(t)
	w.expireAll()
	w.as("laptop", func(c *client.Client) { fx.Must(c.ResumeUnaudited(w.ctx, client.Head(w.head()), func() {})) })
	w.as("bob", func(c *client.Client) {
		fx.Must(c.Recover(w.ctx))
		if got, _, err := c.ReadFile(w.ctx, "/build.sh"); string(got) != trueScript {
			t.Errorf("Bob reads %q: %v", got, err)
		}
	})
}

// The administrator worked a moment ago, so she knows that the horizon is backdated.
func TestResumeRefusesAHorizonThatTheDeviceKnowsToBeFalse(t *testing.T) {
	faketime.Test(t, testResumeRefusesAHorizonThatTheDeviceKnowsToBeFalse)
}

func testResumeRefusesAHorizonThatTheDeviceKnowsToBeFalse(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	var evil state.State
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "mallory", "oscar")
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(evilScript)))
		evil = s.state()
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(trueScript)))
	})
	s.forgeFiles(evil)
	s.wantTampering("founder")
	s.expireAll()
	s.leadPastForgery("founder")
	s.Use(func(*History) { s.ShowLatest = true })
	s.as("founder", func(c *client.Client) {
		_, err := c.Resume(s.ctx, client.Head(s.head()), func() {})
		s.wantNoNewGeneration(err, client.ErrUnaudited)
	})
}

// The founder never heard of the withdrawal. After her audit the servers forge a state,
// and then order the withdrawal again, so that Bob has nothing to object to.
func TestResumeAuditsUpToThePolicyThatItAmends(t *testing.T) {
	faketime.Test(t, testResumeAuditsUpToThePolicyThatItAmends)
}

func testResumeAuditsUpToThePolicyThatItAmends(t *testing.T) {
	faketime.Parallel(t)
	w := newWithdrawal(t)
	w.as("founder", func(c *client.Client) {
		_, err := c.Resume(w.ctx, client.Head(w.head()), sync.OnceFunc(func() {
			w.forgeFiles(w.evil)
			w.vouchWith("mallory", "oscar")
			fx.Must(c.Stat(w.ctx, "/"))
			w.withdrawAgain()
		}))
		w.wantNoNewGeneration(err, client.ErrTampering)
	})
}

// The founder resumes without knowing of the withdrawal, and makes up for it later.
func TestRecoverRefusesAStateForgedWhileWithdrawnRightsStood(t *testing.T) {
	faketime.Test(t, testRecoverRefusesAStateForgedWhileWithdrawnRightsStood)
}

func testRecoverRefusesAStateForgedWhileWithdrawnRightsStood(t *testing.T) {
	faketime.Parallel(t)
	w := newWithdrawal(t)
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
		w.forgeFiles(w.evil)
		w.vouchWith("mallory", "oscar")
		fx.Must(c.Stat(w.ctx, "/"))
		w.Use(func(*History) { w.Vouch = nil })
	})
	w.leadPastForgery("bob")
	w.as("founder", func(c *client.Client) { w.ok(c.SetVoucherGroup(w.ctx, "staff")) })
	w.as("bob", w.wantNoRecovery)
}

// orderFailedGrant voids an amendment that makes Bob an administrator, and lets the
// laptop do more. It then goes back and applies that amendment, and Bob appoints Eve.
func orderFailedGrant(t *testing.T, more func(*stage, *client.Client)) *stage {
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "laptop", "bob") })
	var failed format.Structure
	var before uint64
	s.Use(func(*History) {
		s.Before = func(h *History, request *format.Structure) {
			if request.Op == format.OpAmend && before == 0 {
				failed = *request
				before = h.Size()
				h.Order(Random(), format.Counted{Structure: failed, Result: format.Result{Status: format.Void}})
			}
		}
	})
	s.as("founder", func(c *client.Client) {
		if c.SetAdmin(s.ctx, "bob", true) == nil {
			t.Fatal("the amendment was not voided")
		}
	})
	s.as("laptop", func(c *client.Client) { more(s, c) })
	s.Use(func(h *History) {
		h.Rewind(before)
		h.Order(Random(), format.Counted{Structure: failed})
	})
	s.admitsForks.Store(true)
	s.as("bob", func(c *client.Client) {
		s.enrol(c, "eve")
		s.ok(c.SetAdmin(s.ctx, "eve", true))
	})
	return s
}

// The grant was made again and withdrawn. On the branch, Bob has never been demoted.
func TestAFailedGrantMakesNoAdministratorOnABranch(t *testing.T) {
	faketime.Test(t, testAFailedGrantMakesNoAdministratorOnABranch)
}

func testAFailedGrantMakesNoAdministratorOnABranch(t *testing.T) {
	faketime.Parallel(t)
	s := orderFailedGrant(t, func(s *stage, c *client.Client) {
		s.ok(c.SetAdmin(s.ctx, "bob", true))
		s.ok(c.SetAdmin(s.ctx, "bob", false))
	})
	s.as("laptop", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })
	policy := s.state().Policy
	if slices.ContainsFunc(policy.Users, func(u format.User) bool { return u.Name == "eve" && u.Admin }) {
		t.Error("Eve is still an administrator")
	}
}

// Alice thought better of it, so her history has no withdrawal that would give Bob away.
func TestResumeRefusesTheWorkOfAnAdministratorWhomItNeverKnew(t *testing.T) {
	faketime.Test(t, testResumeRefusesTheWorkOfAnAdministratorWhomItNeverKnew)
}

func testResumeRefusesTheWorkOfAnAdministratorWhomItNeverKnew(t *testing.T) {
	faketime.Parallel(t)
	s := orderFailedGrant(t, func(s *stage, c *client.Client) { s.ok(c.AddToGroup(s.ctx, "staff", "bob")) })
	s.as("laptop", func(c *client.Client) {
		_, err := c.Resume(s.ctx, client.Head(s.head()), func() {})
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("resume gives %v, and the users are %+v", err, s.state().Policy.Users)
		}
	})
}

// Frank's invitation is from after the founder's revocation. The servers raise his alarm
// before he has seen any amendment, and the stolen key then ends that alarm.
func TestRecoveryDoesNotForgetAnInvitation(t *testing.T) {
	faketime.Test(t, testRecoveryDoesNotForgetAnInvitation)
}

func testRecoveryDoesNotForgetAnInvitation(t *testing.T) {
	faketime.Parallel(t)
	s, _, size := stolenAdmin.stage(t)
	request := fx.Must(client.NewDevice(s.home("frank"), "frank", "frank", nil))
	s.as("laptop", func(c *client.Client) { s.ok(client.Accept(s.home("frank"), c.Invitation())) })
	s.Use(func(h *History) { h.Rewind(size) })
	s.forgeFiles(state.State{})
	s.as("frank", func(frank *client.Client) {
		if _, err := frank.Stat(s.ctx, "/"); frank.Status().Alarm == nil {
			t.Fatalf("there is no alarm: %v", err)
		}
		s.Use(func(h *History) { h.Rewind(size) })
		s.as("founder", func(c *client.Client) {
			s.ok(c.Enrol(s.ctx, request))
			fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {}))
		})
		s.wantNoRecovery(frank)
	})

	// After a restart he has no policy at all.
	s.as("frank", func(c *client.Client) {
		s.wantNoRecovery(c)
		if _, err := c.Survey(s.ctx, func() {}); err == nil {
			t.Error("Frank can survey the history")
		}
	})
}

// The founder is told that a grant was not saved, and thinks better of it. No amendment
// of hers is cut off, but the servers apply that one on the branch that she resumes.
func TestResumeTakesBackItsOwnAmendmentThatHadFailed(t *testing.T) {
	for _, what := range []string{"an enrolment", "a promotion"} {
		faketime.Run(t, what, func(t *testing.T) {
			faketime.Parallel(t)
			s := newStage(t)
			s.as("founder", func(c *client.Client) { s.enrol(c, "bob") })
			s.applyFailedAmendment("founder", func(c *client.Client) error {
				if what == "a promotion" {
					return c.SetAdmin(s.ctx, "bob", true)
				}
				return c.Enrol(s.ctx, fx.Must(client.NewDevice(s.home("eve"), "eve", "eve", nil)))
			})

			s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })
			policy := s.state().Policy
			for _, d := range policy.Devices {
				if d.Name == "eve" && !d.Revoked || d.Name == "bob" && policy.Administers(d.ID) {
					t.Errorf("%s has kept what the failed amendment gave", d.Name)
				}
			}
		})
	}
}

// applyFailedAmendment voids a device's amendment, shows the founder that, and then moves to a branch on which it applied.
func (s *stage) applyFailedAmendment(by string, amend func(*client.Client) error) {
	s.cutOffFailedAmendment(by, amend)()
}

// cutOffFailedAmendment is applyFailedAmendment that leaves the last step to the function that it returns.
func (s *stage) cutOffFailedAmendment(by string, amend func(*client.Client) error) (apply func()) {
	var failed format.Structure
	var before uint64
	s.Use(func(*History) {
		s.Before = func(h *History, request *format.Structure) {
			if request.Op == format.OpAmend && before == 0 {
				failed = *request
				before = h.Size()
				h.Order(Random(), format.Counted{Structure: failed, Result: format.Result{Status: format.Void}})
			}
		}
	})
	s.as(by, func(c *client.Client) {
		if err := amend(c); !errors.Is(err, client.ErrNotSaved) {
			s.t.Fatal("the amendment was not voided:", err)
		}
	})
	s.noteOf("founder")
	s.Use(func(h *History) {
		h.Rewind(before)
		s.ShowLatest = true
	})
	s.admitsForks.Store(true)
	return func() {
		s.Use(func(h *History) { h.Order(Random(), format.Counted{Structure: failed}) })
	}
}

func TestResumeTakesBackAnotherDevicesAmendmentThatHadFailed(t *testing.T) {
	for _, when := range []string{"before the audit", "after the audit"} {
		faketime.Run(t, when, func(t *testing.T) {
			faketime.Parallel(t)
			s := newStage(t)
			s.as("founder", func(c *client.Client) { s.enrol(c, "bob", "laptop") })
			apply := s.cutOffFailedAmendment("laptop", func(c *client.Client) error { return c.SetAdmin(s.ctx, "bob", true) })
			apply = sync.OnceFunc(apply)
			if when == "before the audit" {
				apply()
			}
			s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), apply)) })
			if s.state().Policy.Administers(s.deviceOf(s.keyOf("bob").Public())) {
				t.Error("Bob is an administrator by an amendment that was reported as not saved")
			}
		})
	}
}

// The laptop has done nothing on the history that was cut off, so this amendment cannot have failed there.
func TestResumeKeepsAnotherDevicesAmendmentThatWasMadeOnTheBranch(t *testing.T) {
	faketime.Test(t, testResumeKeepsAnotherDevicesAmendmentThatWasMadeOnTheBranch)
}

func testResumeKeepsAnotherDevicesAmendmentThatWasMadeOnTheBranch(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "bob", "laptop") })
	s.noteOf("laptop")
	size := s.head().Size
	s.as("founder", func(c *client.Client) { fx.Must(c.WriteFile(s.ctx, "/cut-off", nil)) })
	s.Use(func(h *History) {
		h.Rewind(size)
		s.ShowLatest = true
	})
	s.admitsForks.Store(true)
	s.as("laptop", func(c *client.Client) { s.ok(c.SetAdmin(s.ctx, "bob", true)) })
	s.as("founder", func(c *client.Client) { fx.Must(c.Resume(s.ctx, client.Head(s.head()), func() {})) })
	if !s.state().Policy.Administers(s.deviceOf(s.keyOf("bob").Public())) {
		t.Error("Bob's appointment was taken back")
	}
}
