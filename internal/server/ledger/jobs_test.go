package ledger_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestPruningKeepsOnlyTheLastStructureOfAJobsSlot(t *testing.T) {
	team := fixture.NewPresentTeam(0)
	a := &aging{Server: team.Server(), t: t, team: team, client: team.Client(0)}
	t.Cleanup(func() { a.Close() })
	maker := a.client
	grant := team.Token(format.TokenGrant{Dirs: []format.Path{nil}, Expires: 1000})
	a.save(fixture.CreateToken(team.Policy, grant), 0)
	a.client = team.JobClient(grant, "job")
	for range 3 {
		a.save(fixture.Update(team.Policy, a.write("f")), 0)
	}
	a.client = maker
	a.save(fixture.Update(team.Policy, a.write("g")), 0)
	a.prune()
	a.Restart()
	if _, _, err := a.Past.Find(format.FirstJob, 1); err != nil {
		t.Fatalf("a structure that has not expired: %v", err)
	}
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	a.Restart()
	for counter := uint32(1); counter <= 3; counter++ {
		if _, _, err := a.Past.Find(format.FirstJob, counter); (err == nil) != (counter == 3) {
			t.Errorf("structure %d: %v", counter, err)
		}
	}
}

func TestPruningKeepsWhatAJobHasNotHeardOf(t *testing.T) {
	team := fixture.NewPresentTeam(0)
	a := &aging{Server: team.Server(), t: t, team: team, client: team.Client(0)}
	t.Cleanup(func() { a.Close() })
	maker := a.client
	grant := team.Token(format.TokenGrant{Dirs: []format.Path{nil}, Expires: 1000})
	a.save(fixture.CreateToken(team.Policy, grant), 0)
	a.client = team.JobClient(grant, "job")
	a.save(fixture.Update(team.Policy, a.write("f")), 0)
	for range 3 {
		a.OrderOps(a.client.SignCounted(fixture.Update(team.Policy, a.write("f"))))
	}
	a.client = maker
	a.save(fixture.Update(team.Policy, a.write("g")), 0)
	a.prune()
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	a.Restart()
	for counter := uint32(1); counter <= 4; counter++ {
		if _, _, err := a.Past.Find(format.FirstJob, counter); (err == nil) != (counter > 1) {
			t.Errorf("structure %d: %v", counter, err)
		}
	}
}
