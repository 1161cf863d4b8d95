package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// In these runs, start returns two jobs whose tokens cover everything, and history becomes cold at once.
// Tests are left out if they need an administrator, or a hold that is renewed in time.
func TestJobsBehaveAsDevices(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"FilesOfEverySize":                           TestFilesOfEverySize,
		"ManySmallFilesInOneUpdate":                  TestManySmallFilesInOneUpdate,
		"Attributes":                                 TestAttributes,
		"ListingInPagesShowsOneMoment":               TestListingInPagesShowsOneMoment,
		"ViewAndTrees":                               TestViewAndTrees,
		"FS":                                         TestFS,
		"SubmittedUpdatesKeepTheirOrder":             TestSubmittedUpdatesKeepTheirOrder,
		"CompareAndSwapLosesNoIncrement":             TestCompareAndSwapLosesNoIncrement,
		"AChangeThroughOneNameShowsThroughAll":       TestAChangeThroughOneNameShowsThroughAll,
		"TheHistoryOfALinkedFile":                    TestTheHistoryOfALinkedFile,
		"WatchReportsEachChangeBelowItsPath":         TestWatchReportsEachChangeBelowItsPath,
		"AWatcherSeesAWriteThroughANameThatIsGone":   TestAWatcherSeesAWriteThroughANameThatIsGone,
		"AWatcherReportsOnceWhatNoComparisonShows":   TestAWatcherReportsOnceWhatNoComparisonShows,
		"LogShowsEveryVersion":                       TestLogShowsEveryVersion,
		"DiffCostsWhatChanged":                       TestDiffCostsWhatChanged,
		"FindFollowsAnEntryOrProvesItsRemoval":       TestFindFollowsAnEntryOrProvesItsRemoval,
		"FindFollowsAnEntryThatItsOwnUpdateHasMoved": TestFindFollowsAnEntryThatItsOwnUpdateHasMoved,
	} {
		t.Run(name, test)
	}
}

func runsAsJobs(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestJobsBehaveAsDevices/") }

func startJobs(t *testing.T, nodes int) (cluster *inproc.Cluster, alice, bob user) {
	cluster = inproc.StartCooling(t, nodes, nil)
	jobOf := func(maker user) user { return maker.job(maker.token(client.TokenSpec{Dirs: []string{"/"}})) }
	return cluster, jobOf(as(t, cluster, "alice")), jobOf(as(t, cluster, "bob"))
}

func TestAJobReadsItsColdPastAsItsMakerDoes(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	cluster := inproc.StartCooling(t, 1, nil)
	alice, bob := as(t, cluster, "alice"), as(t, cluster, "bob")
	alice.mkzone("/a", everybody...)
	token := bob.token(client.TokenSpec{Dirs: []string{"/a"}})
	past := workAtRandom(bob.job(token))
	epochs := slices.Sorted(maps.Keys(past))
	for cluster.Frontend(0).Ledger.Pruner.PrunedTo() <= slices.Max(epochs) {
		alice.apply(alice.file("/busy", ""))
		bob.apply(bob.file("/busy", ""))
	}

	job := bob.job(token)
	for _, epoch := range epochs {
		view := must(job.ViewAt(job.ctx, epoch))
		for path, want := range past[epoch] {
			if got, _, err := view.ReadFile(job.ctx, path); want != isDir && string(got) != want {
				t.Errorf("%s at epoch %d: %v", path, epoch, err)
			}
		}
	}
	for _, path := range []string{"/a/a", "/a/b", "/a/c", "/a/a/a", "/a/b/c"} {
		if got, want := job.changesOf(path), bob.changesOf(path); !slices.Equal(got, want) {
			t.Errorf("the job's log of %s is %v, and its maker's %v", path, got, want)
		}
	}
	middle := epochs[len(epochs)/2]
	job.ok(must(job.ViewAt(job.ctx, middle)).Restore(job.ctx, "/a", func(int) {}))
	past[middle].check(bob, "/a")
}

// workAtRandom changes what is in /a, and returns what each update has left, by its epoch.
func workAtRandom(job user) map[uint64]model {
	random, m, past := rand.New(rand.NewPCG(1, 0)), model{"/a": isDir}, map[uint64]model{}
	for len(past) < 40 {
		next := maps.Clone(m)
		change, want := randomChangeIn("/a", random, job, next)
		saved, err := job.Apply(job.ctx, change)
		job.is(err, want)
		if err == nil {
			m = next
			past[saved.Epoch] = m
		}
	}
	return past
}

// changesOf returns a path's log, which for a job ends where its token was made.
func (u user) changesOf(path string) (changes []string) {
	log := u.Log(path)
	log.Exhaustive = true
	err := log.Each(u.ctx, func(v client.Version) bool {
		changes = append(changes, fmt.Sprint(v.Action, " in ", v.Epoch))
		return true
	})
	if !errors.Is(err, client.ErrExpired) {
		u.ok(err)
	}
	return changes
}

func TestAJobLearnsThatItMayNotWriteALinkedFileAndChangesNothing(t *testing.T) {
	faketime.Test(t, testAJobLearnsThatItMayNotWriteALinkedFileAndChangesNothing)
}

func testAJobLearnsThatItMayNotWriteALinkedFileAndChangesNothing(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/out", none), alice.file("/out/shared", "x"), alice.file("/out/own", "x"))
	alice.apply(client.Link("/out/shared", "/outside"), client.Link("/out/own", "/out/twin"))
	before := alice.stat("/out/own")
	job := bob.job(bob.token(client.TokenSpec{Dirs: []string{"/out"}, SharedKeys: true}))
	job.is(job.MayWriteLinked(job.ctx, "/out/shared"), client.ErrPermission)
	job.ok(job.MayWriteLinked(job.ctx, "/out/own"))
	if alice.stat("/out/own").Version != before.Version {
		t.Error("asking has changed the file")
	}
}
