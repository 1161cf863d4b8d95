package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var everybody = []string{client.Everyone}

// mkzone makes a directory with readers of its own, who are its writers too.
func (u user) mkzone(dir string, readers ...string) {
	u.t.Helper()
	u.apply(client.Mkdir(dir, none))
	u.ok(u.SetRule(u.ctx, client.Rule{Path: dir, Readers: readers, Writers: readers}))
}

func (u user) confinedToken(dirs ...string) string {
	u.t.Helper()
	return u.token(client.TokenSpec{Dirs: dirs})
}

func TestATokenGetsNoKeyThatOpensMoreThanItsDirectories(t *testing.T) {
	faketime.Test(t, testATokenGetsNoKeyThatOpensMoreThanItsDirectories)
}

func testATokenGetsNoKeyThatOpensMoreThanItsDirectories(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/plain", none))
	alice.mkzone("/out", everybody...)
	alice.apply(client.Mkdir("/out/part", none))
	for dir, zone := range map[string]string{"/plain": "/", "/out/part": "/out"} {
		_, _, err := bob.CreateToken(bob.ctx, client.TokenSpec{Dirs: []string{dir}, TTL: time.Hour})
		if shared, ok := errors.AsType[*client.SharedKeysError](err); !ok || shared.Dir != dir || shared.Zone != zone {
			t.Errorf("a token for %s: %v", dir, err)
		}
	}
	bob.confinedToken("/out/part", "/out")
	token := bob.confinedToken("/out")
	if keys := client.KeysInToken(token); keys != 1 {
		t.Errorf("the token holds %d keys", keys)
	}
	bob.job(token).lists("/out", "part")

	alice.apply(client.RemoveAll("/out/part"))
	alice.ok(alice.RemoveRule(alice.ctx, "/out"))
	alice.ok(alice.ReplaceKeys(alice.ctx))
	for _, zone := range fx.Must(alice.ZonesGivenTo(alice.ctx, token)) {
		if zone == 0 {
			t.Error("the token was given the root's key when its directory lost its own")
		}
	}
	job := bob.job(token)
	_, _, err := job.ReadDir(job.ctx, "/out")
	job.is(err, client.ErrPermission)
	job.is(job.try(client.Mkdir("/out/d", none)), client.ErrPermission)
	alice.lists("/out")
}

func TestAJobLosesAndRegainsADirectoryWithItsMaker(t *testing.T) {
	faketime.Test(t, testAJobLosesAndRegainsADirectoryWithItsMaker)
}

func testAJobLosesAndRegainsADirectoryWithItsMaker(t *testing.T) {
	_, alice, bob := start(t, 1)
	setTeam := func(readers ...string) {
		alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/team", Readers: readers, Writers: readers}))
	}
	alice.mkzone("/team", "alice", "bob")
	alice.mkzone("/team/out", everybody...)
	alice.mkzone("/other", everybody...)
	token := bob.confinedToken("/team/out", "/other")
	running := bob.job(token)
	running.apply(running.file("/team/out/f", "before"))

	setTeam("alice")
	for _, job := range []user{running, bob.job(token)} {
		_, _, err := job.ReadFile(job.ctx, "/team/out/f")
		job.is(err, client.ErrPermission)
		job.is(job.try(client.Unlink("/team/out/f")), client.ErrPermission)
		job.apply(job.file("/other/f", "built"))
	}

	setTeam("alice", "bob")
	running.reads("/team/out/f", "before")
	bob.job(token).reads("/team/out/f", "before")
}

func TestNodesAdmitNoJobOfATokenWithYearsToRun(t *testing.T) {
	faketime.Test(t, testNodesAdmitNoJobOfATokenWithYearsToRun)
}

func testNodesAdmitNoJobOfATokenWithYearsToRun(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 1)
	cluster.SetNodeClock(0, -2*client.MaxTokenTTL)
	bob.job(token).isRefused("more than a year")
}

// holdsKeysOnlyOf fails if a job can get any key of a zone other than those of some directories.
func (u user) holdsKeysOnlyOf(admin user, dirs ...string) {
	u.t.Helper()
	for _, dir := range fx.Must(admin.ZonesOpenTo(admin.ctx, u.Client)) {
		if !slices.Contains(dirs, dir) {
			u.t.Fatalf("a token for %q has a key of %s", dirs, dir)
		}
	}
}

func TestATokenIsNotGivenTheKeyThatItsDirectoryLeavesBehind(t *testing.T) {
	faketime.Test(t, testATokenIsNotGivenTheKeyThatItsDirectoryLeavesBehind)
}

// Until its entries have been encrypted again, a directory that is made private needs a key of the zone above.
func testATokenIsNotGivenTheKeyThatItsDirectoryLeavesBehind(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.mkzone("/out", everybody...)
	job := bob.job(bob.confinedToken("/out"))
	alice.ok(alice.RemoveRule(alice.ctx, "/out"))
	alice.apply(alice.file("/out/f", "text"))
	alice.ok(alice.BeginPrivate(alice.ctx, client.Rule{Path: "/out", Readers: who("bob"), Writers: who("bob")}))
	job.holdsKeysOnlyOf(alice, "/out")
	alice.makePrivate("/out", "bob")
	job.reads("/out/f", "text")
}
