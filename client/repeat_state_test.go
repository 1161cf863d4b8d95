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
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// programSteps returns those of a program that commits, rewrites, builds or deploys. Some of its files are large, and so are lost.
func programSteps(r *rand.Rand, text string) []string {
	dir := randomDir(r)
	file := dir + "/" + oneOf(r, "x", "y", "z")
	save := func(name string) string {
		return oneOf(r, "write", "write", "write", "large") + " " + name + " " + text
	}
	switch r.IntN(4) {
	case 0:
		return []string{"create " + file + "-journal", "write " + file + "-journal j" + text, save(file), "rm " + file + "-journal"}
	case 1:
		return []string{"create " + file + ".lock", save(file + ".lock"), "mv " + file + ".lock " + file}
	case 2:
		return []string{"write " + file, save(file)}
	}
	return []string{"mkdir stage", save("stage/x"), "mv " + dir + " old" + text, "mv stage " + dir}
}

// Nobody else works. Whenever SaveAgain is stopped, the tree is one that Dave had, and never an earlier one than before.
// Once he has saved his own copy of each file that it asks for, it is his last.
func TestSavingAgainLeavesOnlyStatesThatTheDeviceHad(t *testing.T) {
	t.Parallel()
	for seed := range seeded.Seeds(t, 12) {
		faketime.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			cluster := inproc.Start(t, 1, "alice", "dave")
			alice, dave := as(t, cluster, "alice"), as(t, cluster, "dave")
			th := &theft{Cluster: cluster, t: t, alice: alice}
			alice.apply(client.Mkdir("/docs", none))
			alice.perform("mkdir a; mkdir b; mkdir a/s; write a/x 0; write a/y 1; write b/x 2; symlink a/s/x 3; ln a/x " + oneOf(r, "b/y", "a/z", "a/s/y"))
			states := []model{dave.texts("/docs")}
			var taken []string
			th.rollBackBefore(func() {
				for i := range 4 + r.IntN(12) {
					steps := randomSteps(r, 1+r.IntN(3), fmt.Sprint("dave", i, "-"))
					if r.IntN(2) == 0 {
						steps = programSteps(r, fmt.Sprint("p", i))
					}
					for _, step := range steps {
						if dave.take(step) == nil {
							states, taken = append(states, dave.texts("/docs")), append(taken, step)
						}
					}
				}
			})
			alice.ok(alice.resume())
			must(dave.Recover(dave.ctx))
			last := states[len(states)-1]
			batch, reached := 1+r.IntN(2)*r.IntN(40), 0
			t.Logf("in batches of %d: %s", batch, strings.Join(taken, "; "))
			check := func() {
				t.Helper()
				now := alice.texts("/docs")
				at := slices.IndexFunc(states[reached:], func(m model) bool { return maps.Equal(m, now) })
				if at < 0 {
					t.Fatalf("he never had, after step %d: %s", reached, now.describe("/docs"))
				}
				reached += at
			}
			for range r.IntN(5) {
				dave.stopSavingAgain(fmt.Sprint(oneOf(r, "before", "after"), " ", 1+r.IntN(3)), batch)
				check()
			}
			gone := dave.saveAgainIn(batch)
			check()
			for name := range states[reached] {
				if len(gone) > 0 && (strings.HasSuffix(name, "-journal") || strings.HasSuffix(name, ".lock")) && last[name] == "" {
					t.Errorf("%s has stayed", name)
				}
			}
			for _, name := range gone {
				if last[name] == "" {
					return // a link to it has a name that the device has never used
				}
				for i := range name {
					if i > 0 && name[i] == '/' && dave.try(client.EnsureDir(name[:i], none)) != nil {
						return // a file is in the way
					}
				}
				dave.try(client.Unlink(name))
				if _, err := dave.WriteFile(dave.ctx, name, largeBytes(last[name])); err != nil {
					return // a directory is
				}
			}
			if gone := dave.saveAgainIn(batch); len(gone) > 0 || len(must(dave.CutOff())) > 0 {
				t.Fatalf("it still asks for %v, and has left %v", gone, must(dave.CutOff()))
			}
			final := alice.texts("/docs")
			for name, text := range last {
				if final[name] != text {
					t.Fatalf("%s is not as he last had it:\n%s\n%s", name, last.describe("/docs"), final.describe("/docs"))
				}
			}
			if len(gone) == 0 && !maps.Equal(final, last) {
				t.Errorf("there is more than he last had: %s", final.describe("/docs"))
			}
		})
	}
}

// saveAgainIn returns the paths at which SaveAgain asks for the user's own copies.
func (u user) saveAgainIn(batch int) (gone []string) {
	u.t.Helper()
	u.ok(u.SaveAgainWith(u.ctx, client.InBatchesOf(batch), func(_ client.CutOff, _ string, left error) {
		if left == nil || errors.Is(left, client.ErrHeldBack) {
			return
		}
		_, name, isGone := strings.Cut(left.Error(), "your own copy as ")
		if !isGone {
			u.t.Error(left)
		}
		gone = append(gone, strings.TrimSuffix(name, ", and repeat this"))
	}))
	return gone
}

func TestSavingAgainStopsBeforeWhatIsStuckAndSkipsItOnlyIfTold(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ common, cut, stopped, skipped string }{
		"a database and its journal": {
			common:  "mkdir app; large app/db old",
			cut:     "write a 1; create app/journal; write app/journal j; large app/db new; rm app/journal; write app/next 2; write b 3",
			stopped: "a=1 app/ app/db=old*", skipped: "a=1 app/ app/db=old* b=3",
		},
		"a link to half a release": {
			common:  "mkdir r; mkdir r/v1; symlink r/latest v1; mkdir other",
			cut:     "mkdir r/v2; mkdir r/v2/bin; large r/v2/bin/tool x; write r/v2/version 2; symlink r/latest v2; rm r/v1; write other/f 1",
			stopped: "other/ r/ r/latest=v1 r/v1/ r/v2/ r/v2/bin/", skipped: "other/ other/f=1 r/ r/latest=v1 r/v1/ r/v2/ r/v2/bin/ r/v2/version=2",
		},
		"a directory that is renamed into place": {
			common:  "mkdir www; mkdir www/site; write www/site/f old",
			cut:     "mkdir www/new; write www/new/f new; large www/new/tool x; mv www/site www/old; mv www/new www/site; write later 1",
			stopped: "www/ www/site/ www/site/f=old", skipped: "later=1 www/ www/site/ www/site/f=old",
		},
		"lost contents that were replaced": {cut: "large f x; write g 1; write f 2", stopped: "f=2 g=1", skipped: "f=2 g=1"},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			dave := cutOffCase{common: c.common, daveCut: c.cut}.recovered(t)
			run := func(o client.SaveAgainOptions, want string) (left int) {
				t.Helper()
				dave.ok(dave.SaveAgainWith(dave.ctx, o, func(_ client.CutOff, _ string, why error) {
					if why != nil {
						left++
					}
				}))
				if got := dave.contents("/docs"); got != want {
					t.Errorf("with %+v, got %s", o, got)
				}
				return left
			}
			run(client.SaveAgainOptions{}, c.stopped)
			foreseen := run(client.SaveAgainOptions{SkipStuck: true, DryRun: true}, c.stopped)
			if left := run(client.SaveAgainOptions{SkipStuck: true}, c.skipped); left != foreseen || left != len(must(dave.CutOff())) {
				t.Errorf("%d changes are left, and the dry run said %d", left, foreseen)
			}
		})
	}
}

func TestSavingAgainKeepsNoJournalAfterAColleaguesRename(t *testing.T) {
	faketime.Test(t, cutOffCase{
		common: "write db 1; write draft 0", aliceCut: "mv draft final", daveCut: "create journal j; write db 2; rm journal",
		want: "db.cut-off=1 db=2 draft=0",
	}.check)
}

// Alice's move is cut off, so nothing but the break shows that Dave's file may have been private.
func TestSavingAgainLeavesAFileThatAColleagueMayHaveMovedIntoAPrivateDirectory(t *testing.T) {
	t.Parallel()
	for _, hasHeard := range []bool{true, false} {
		faketime.Run(t, fmt.Sprint("he has heard: ", hasHeard), func(t *testing.T) {
			th := newTheft(t)
			alice := th.alice
			th.rollBackBefore(func() {
				dave := as(t, th.Cluster, "dave")
				if dave.perform("write open 1; mkdir d; write d/k secret"); !hasHeard {
					th.CloseClient("dave")
				}
				alice.apply(client.Rename("/docs/d/k", "/vault/k"))
				if alice.makePrivate("/vault", "alice", "dave"); hasHeard {
					dave.reads("/vault/k", "secret")
				}
			})
			alice.ok(alice.resume())
			dave := as(t, th.Cluster, "dave")
			must(dave.Recover(dave.ctx))
			if left, got := dave.saveAgain(), alice.contents("/docs"); got != "" || left != 3 {
				t.Fatalf("got %s, with %d left", got, left)
			}
			alice.perform("mkdir d")
			alice.makePrivate("/docs/d", "dave")
			dave.ok(dave.SaveAgainWith(dave.ctx, client.SaveAgainOptions{AcceptReaders: true}, func(_ client.CutOff, _ string, left error) { dave.ok(left) }))
			if got := alice.contents("/docs"); got != "d/ d/k=secret open=1" {
				t.Errorf("got %s", got)
			}
		})
	}
}
