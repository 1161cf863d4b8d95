package verify_test

import (
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/proof"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/verify"
)

// A chronicle has an administrator and users 1 to 3, of whom the first has a
// second device, 4. Its retention period is a day.
type chronicle struct {
	*fixture.Server
	t       *testing.T
	team    *fixture.Team
	clients []*verify.Client
	policy  *state.Policy
}

var (
	monday = time.Unix(1_800_000_000, 0)
	friday = monday.Add(4 * 24 * time.Hour)
)

func newChronicle(t *testing.T) *chronicle {
	team := fixture.NewTeam(0, 1, 2, 3, 1)
	c := &chronicle{Server: team.Server(), t: t, team: team}
	t.Cleanup(func() { c.Close() })
	for d := range team.Keys {
		c.clients = append(c.clients, team.Client(format.DeviceID(d)))
	}
	settings := team.Policy.Settings
	settings.Retention, settings.Vouchers = 24*60*60, 1
	c.sign(0, format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, 0, format.Edits{Settings: &settings})})
	c.policy = c.Tip().State.Policy
	return c
}

// sign has a device catch up, and then have a structure ordered.
func (c *chronicle) sign(d int, s format.Structure) *format.Structure {
	client := c.clients[d]
	for client.Size() < c.Size() {
		fixture.Must(client.Accept(c.Answer(client, nil, c.Size(), nil)))
	}
	op := client.Count(s)
	c.OrderOps(op)
	fixture.Must(client.Accept(c.Answer(client, nil, c.Size(), nil)))
	return &op.Structure
}

func (c *chronicle) change(changes ...format.Change) uint64 {
	c.sign(1, fixture.Update(c.policy, changes...))
	return c.Size()
}

func (c *chronicle) mark(d int, at time.Time, horizon uint64) proof.Mark {
	s := c.sign(d, format.Structure{Op: format.OpSeal, SealedAt: at.UnixNano()})
	return proof.Mark{Structure: *s, Ahead: c.Span(horizon, s.View.Size)}
}

func (c *chronicle) judge(what string, err error, holds bool) {
	c.t.Helper()
	if holds && err != nil || !holds && !errors.Is(err, verify.ErrProof) {
		c.t.Errorf("%s: got %v", what, err)
	}
}

func TestOnlyUsersMoveTheHorizon(t *testing.T) {
	c := newChronicle(t)
	early := c.mark(3, monday, 1)
	horizon := c.change(fixture.Write("f", 1))
	one, two := c.mark(1, monday, horizon), c.mark(2, monday, horizon)
	backdated := c.mark(3, friday, horizon)
	backdated.Structure.SealedAt = monday.UnixNano()
	// Servers can put any head into a view, by way of a quick read.
	shown := c.team.Client(2)
	shown.Ahead = new(c.Signed(horizon))
	unchecked := proof.Mark{Structure: shown.Count(format.Structure{Op: format.OpSeal}).Structure}
	cases := map[string]proof.Marks{
		"+two users":                 {one, two},
		"+an administrator":          {c.mark(0, monday, horizon)},
		"a head that was only shown": {one, unchecked},
		"nobody":                     {},
		"one user":                   {one},
		"one user with two devices":  {one, c.mark(4, monday, horizon)},
		"a mark that is too young":   {one, c.mark(2, friday.Add(-23*time.Hour), horizon)},
		"a mark of an earlier head":  {one, early},
		"a mark that was backdated":  {one, backdated},
		"an amendment, with no time": {{Structure: *c.sign(0, format.Structure{Op: format.OpAmend, Amendment: &format.Amendment{}})}},
	}
	cases["an amendment, with no time"][0].Ahead = c.Span(horizon, c.Size()-1)
	c.Limit(ledger.Limits{Horizon: horizon})
	for what, marks := range cases {
		e := fixture.Must(c.Expiry(c.Size()))
		e.Marks = marks
		_, err := verify.Expiry(e, c.Head(c.Size()), c.policy, friday)
		c.judge(what, err, what[0] == '+')

		newcomer := c.team.Client(3)
		newcomer.NoVouches, newcomer.Now = true, friday
		reply := c.Answer(newcomer, nil, c.Size(), nil)
		reply.Marks = marks
		accepted, err := newcomer.Accept(reply)
		if c.judge("jumping on "+what, err, what[0] == '+'); err == nil && accepted.Horizon != horizon {
			t.Errorf("%s: the jump to %d is reported as %d", what, horizon, accepted.Horizon)
		}
	}
}

func TestBackdatedMarksCannotSpareAWorkingClientAReplay(t *testing.T) {
	c := newChronicle(t)
	c.mark(3, friday, 1)
	horizon := c.change(fixture.Write("f", 1))
	c.Limit(ledger.Limits{Horizon: horizon, Marks: proof.Marks{c.mark(1, monday, horizon), c.mark(2, monday, horizon)}})
	victim := c.clients[3]
	for _, now := range []time.Time{friday.Add(time.Hour), friday.Add(48 * time.Hour)} {
		victim.Now = now
		_, err := victim.Accept(c.Answer(victim, nil, c.Size(), nil))
		c.judge(now.Sub(friday).String()+" after its last seal", err, now.Sub(friday) > time.Hour)
	}
}
