package client_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var (
	firstHistory = flag.Uint64("first-history", 0, "the first seed of the tests of random histories")
	histories    = flag.Uint64("histories", 12, "how many seeds each of them runs, or a quarter of that with -short")
)

// forEachHistory runs a parallel test for each seed.
func forEachHistory(t *testing.T, test func(*testing.T, *rand.Rand)) {
	t.Parallel()
	count := *histories
	if testing.Short() {
		count /= 4
	}
	for seed := *firstHistory; seed < *firstHistory+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func oneOf(r *rand.Rand, choices ...string) string { return choices[r.IntN(len(choices))] }

func randomDir(r *rand.Rand) string { return oneOf(r, "a", "a", "a", "b", "b", "b", "c", "a/s") }

// randomSteps returns steps for take, many of which will be refused. No text is written twice.
func randomSteps(r *rand.Rand, count int, author string) (steps []string) {
	for i := range count {
		dir, otherDir := randomDir(r), randomDir(r)
		if r.IntN(3) == 0 {
			otherDir = dir
		}
		file := dir + "/" + oneOf(r, "x", "x", "y", "y", "z")
		other := otherDir + "/" + oneOf(r, "x", "x", "y", "y", "z")
		switch n := r.IntN(24); {
		case n < 8:
			steps = append(steps, fmt.Sprint(oneOf(r, "write", "write", "write", "create", "symlink"), " ", file, " ", author, i))
		case n < 15:
			steps = append(steps, oneOf(r, "mv", "mv", "mv", "mv-n", "ln", "ln", "cp")+" "+file+" "+other)
		case n < 19:
			steps = append(steps, oneOf(r, "rm", "rm", "rm", "chmod")+" "+file)
		case n < 21:
			steps = append(steps, "mv "+dir+" "+oneOf(r, otherDir, "c"))
		case n < 23:
			steps = append(steps, "mkdir "+oneOf(r, "a", "b", "c", "a/s"))
		default:
			steps = append(steps, "rm-r "+dir, "mkdir "+dir)
		}
	}
	return steps
}

// takeSome takes those of the steps that are not refused, and returns them.
func (u user) takeSome(steps []string) (taken []string) {
	for _, step := range steps {
		if u.take(step) == nil {
			taken = append(taken, step)
		}
	}
	return taken
}

// withColleague puts some of Alice's links, removals and renames among Dave's steps.
func withColleague(r *rand.Rand, steps []string) []string {
	for range 1 + r.IntN(6) {
		file := randomDir(r) + "/" + oneOf(r, "x", "x", "y", "y", "z")
		other := randomDir(r) + "/" + oneOf(r, "x", "y", "z", "w")
		step := oneOf(r, "ln "+file+" "+other, "ln "+file+" "+other, "rm "+file, "mv "+file+" "+other)
		steps = slices.Insert(steps, r.IntN(len(steps)), "alice "+step)
	}
	return steps
}

// A splitHistory has the steps of a history that is cut off, and of the recovery from that.
type splitHistory struct {
	common    []string // Alice's, before the split
	cut       []string // Dave's, which are cut off, and any that begin with "alice"
	chosen    []string // Carol's, on the other side
	since     []string // Alice's, once she has resumed
	cutAgain  []string // Dave's, once he has recovered. A second restore cuts them off.
	stops     []string // see stopSavingAgain
	meanwhile []string // Alice's, before Dave's last two runs
	quota     int64    // of files in /docs once Alice has resumed, or 0
	outcome   string   // what play has ended with
}

func randomSplit(r *rand.Rand) *splitHistory {
	h := &splitHistory{cut: randomSteps(r, 8+r.IntN(25), "dave")}
	h.common = strings.Split("mkdir a; mkdir b; "+oneOf(r, "", "", "zone b", "protect b")+
		"; mkdir a/s; write a/x 0; write a/y 1; write b/x 2; symlink a/s/x 3; ln a/x "+oneOf(r, "b/y", "a/z", "a/s/y"), "; ")
	if r.IntN(4) == 0 {
		for range 3 {
			i := r.IntN(len(h.cut))
			h.cut[i] = "unrecorded " + strings.TrimPrefix(h.cut[i], "unrecorded ")
		}
	} else if r.IntN(2) == 0 {
		h.cut = append(h.cut, "all-at-once")
	}
	if r.IntN(4) == 0 {
		h.chosen = randomSteps(r, r.IntN(6), "carol")
	}
	if r.IntN(2) == 0 {
		h.since = randomSteps(r, r.IntN(7), "alice")
	}
	if r.IntN(6) == 0 {
		h.cutAgain = randomSteps(r, 1+r.IntN(8), "again")
	}
	for range r.IntN(2) * r.IntN(6) {
		h.stops = append(h.stops, fmt.Sprint(oneOf(r, "before", "before", "after", "after", "power"), " ", 1+r.IntN(5)))
	}
	if r.IntN(3) == 0 {
		h.meanwhile = randomSteps(r, r.IntN(5), "late")
	}
	if r.IntN(3) == 0 {
		dir := randomDir(r)
		h.since = append(h.since, "lock "+dir)
		h.stops = append(h.stops, "before 100")
		h.meanwhile = append(h.meanwhile, "unlock "+dir)
	}
	return h
}

// An updateLimit ends a context when a client is about to sign more updates than it allows.
type updateLimit struct {
	left int
	stop context.CancelFunc
}

func (l *updateLimit) BeforeUpdate(ctx context.Context, _ []string) (func(), error) {
	l.left--
	if l.left < 0 {
		l.stop()
	}
	return nil, ctx.Err()
}

// stopSavingAgain runs SaveAgain up to some point. "before 2" stops before its second update, "after 2" is killed
// before it has logged its second change as done, and "power 2" loses all that it has logged of two changes.
func (u user) stopSavingAgain(stop string, batch int) {
	var how string
	var count int
	fmt.Sscan(stop, &how, &count)
	ctx, interrupt := context.WithCancel(u.ctx)
	defer interrupt()
	if how == "before" {
		u.OrderUpdates(&updateLimit{count - 1, interrupt})
		defer u.OrderUpdates(nil)
	}
	logged := must(u.LoggedSteps())
	done := 0
	u.SaveAgainWith(ctx, client.InBatchesOf(batch), func(_ client.CutOff, _ string, left error) {
		if left == nil {
			done++
		}
		if done == count && how != "before" {
			interrupt()
		}
	})
	if how == "after" {
		logged = max(logged, must(u.LoggedSteps())-1)
	}
	for how != "before" && must(u.LoggedSteps()) > logged {
		u.ok(u.LoseLastStep())
	}
}

func (m model) count(text string) (names int) {
	for _, held := range m {
		if held == text {
			names++
		}
	}
	return names
}

// logHas reports whether a file with a text has been saved below a directory as NAME.cut-off, as one is that its maker had removed.
func (u user) logHas(dir, text string) bool {
	for epoch := u.view().Epoch(); epoch > 1; epoch-- {
		view := must(u.ViewAt(u.ctx, epoch))
		if _, err := view.Stat(u.ctx, dir); err != nil {
			return false
		}
		for name, described := range u.describe(view, dir) {
			if strings.Contains(name, ".cut-off") && strings.Contains(described+" ", text+" ") {
				return true
			}
		}
	}
	return false
}

func hasStep(steps []string, prefix string) bool {
	return slices.ContainsFunc(steps, func(step string) bool { return strings.HasPrefix(step, prefix) })
}

func isCommon(text string) bool { return len(text) == 1 }

// play takes the steps, drops those that are refused, and says what has been lost.
func (h *splitHistory) play(t *testing.T) (complaint string) {
	cluster := inproc.Start(t, 1, "alice", "carol", "dave")
	alice, dave := as(t, cluster, "alice"), as(t, cluster, "dave")
	th := &theft{Cluster: cluster, t: t, alice: alice}
	alice.apply(client.Mkdir("/docs", none))
	h.common = alice.takeSome(h.common)
	common := dave.texts("/docs")
	var daves []model // as he last saw each history that was cut off
	cutOff := func(steps *[]string) {
		th.rollBackBefore(func() {
			alice.apply(alice.file("/pad", "pad"))
			dave.reads("/pad", "pad")
			*steps = slices.DeleteFunc(*steps, func(step string) bool {
				if hers, isHers := strings.CutPrefix(step, "alice "); isHers {
					return alice.take(hers) != nil
				}
				return dave.take(step) != nil
			})
			daves = append(daves, dave.texts("/docs"))
		})
	}
	cutOff(&h.cut)
	h.chosen = as(t, cluster, "carol").takeSome(h.chosen)
	alice.ok(alice.resume())
	h.since = alice.takeSome(h.since)
	theirs := alice.texts("/docs")
	if h.quota > 0 {
		alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Files: h.quota}, "/docs"))
	}
	must(dave.Recover(dave.ctx))
	if len(h.cutAgain) > 0 {
		cutOff(&h.cutAgain)
		alice.ok(alice.resume())
		must(dave.Recover(dave.ctx))
	}
	for i, stop := range h.stops {
		dave.stopSavingAgain(stop, 1+i%3)
	}
	halfway := alice.texts("/docs")
	h.meanwhile = alice.takeSome(h.meanwhile)
	overtaken := alice.texts("/docs")
	metQuota := dave.saveAgain() > 0 && h.quota > 0 // so that the second run may take changes out of order
	dave.saveAgain()
	hasColleague := hasStep(h.cut, "alice")
	herLeft := 0
	if hasColleague {
		herLeft = alice.saveAgain()
	}
	final, left := dave.texts("/docs"), must(dave.CutOff())

	h.outcome = fmt.Sprint(len(left), " left, ", final.describe("/docs"))

	isLeft := func(text string) bool {
		if slices.ContainsFunc(h.cut, func(step string) bool {
			return strings.HasPrefix(step, "unrecorded") && strings.HasSuffix(step, " "+text)
		}) {
			return true
		}
		return slices.ContainsFunc(left, func(x client.CutOff) bool {
			return (x.Op == "write" || x.Op == "symlink") && slices.ContainsFunc(slices.Concat(h.cut, h.cutAgain), func(step string) bool {
				words := strings.Fields(step)
				return len(words) == 3 && path.Join("/docs", words[1]) == x.Path && words[2] == text
			})
		})
	}
	for name, text := range theirs {
		if text != isDir && !isCommon(text) && len(h.cutAgain) == 0 && halfway[name] != text {
			complaint = "a colleague's " + text + " has lost its name"
		}
	}
	for name, text := range overtaken {
		isNew := strings.HasPrefix(text, "late") || !isCommon(text) && theirs[name] == text && len(h.cutAgain) == 0
		if text != isDir && isNew && final[name] != text {
			complaint = "a colleague's " + text + " has lost its name"
		}
	}
	for _, saw := range daves {
		for _, text := range saw {
			// Of a file with several names, each side may have removed another.
			othersTookAway := overtaken.count(text) < halfway.count(text) || theirs.count(text) < common.count(text)
			heTookAway := isCommon(text) && slices.ContainsFunc(daves, func(m model) bool { return m.count(text) < common.count(text) }) && len(daves) > 1
			isHersToSave := isCommon(text) && herLeft > 0
			isLost := text != isDir && final.count(text) == 0 && !othersTookAway && !heTookAway && !isLeft(text) && !isHersToSave
			if isLost && !(hasColleague || hasStep(h.cut, "unrecorded")) || isLost && !alice.logHas("/docs", text) {
				complaint = "the text " + text + " is nowhere"
			}
		}
	}
	isInexact := hasStep(h.stops, "power") || hasStep(h.cut, "unrecorded")
	undisturbed := len(h.chosen)+len(h.since)+len(h.cutAgain)+len(h.meanwhile) == 0 && !isInexact && !hasColleague && !metQuota
	for name, text := range daves[0] {
		bothHadAFile := text != isDir && overtaken[name] != "" && overtaken[name] != isDir && theirs[name] != ""
		if h.quota > 0 && bothHadAFile && final[name] == "" && len(h.cutAgain)+len(h.meanwhile) == 0 && !isInexact {
			complaint = "both histories had " + name + ", and it is gone"
		}
	}
	named := maps.Clone(final)
	maps.DeleteFunc(named, func(name, _ string) bool { return strings.Contains(name, ".cut-off") })
	if complaint == "" && undisturbed && len(left) == 0 && !maps.Equal(named, daves[0]) {
		complaint = "nobody else worked and nothing was left, but the tree is another"
	}
	if complaint == "" {
		return ""
	}
	return fmt.Sprintf("%s\n%#v\nDave saw %s\nand now, with %d left, %s", complaint, *h, daves[0].describe("/docs"), len(left), final.describe("/docs"))
}

func TestSavingAgainLosesNothingInRandomHistories(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		if complaint := randomSplit(r).play(t); complaint != "" {
			t.Error(complaint)
		}
	})
}

func TestSavingAgainLosesNothingInRandomHistoriesWhereAColleagueChangedNames(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		h := randomSplit(r)
		h.cut = withColleague(r, h.cut)
		if complaint := h.play(t); complaint != "" {
			t.Error(complaint)
		}
	})
}

// withSpans puts in steps that move a name's entry aside, and fill that name again later.
func withSpans(r *rand.Rand, steps []string) []string {
	for i := range 1 + r.IntN(3) {
		at := r.IntN(len(steps)/2 + 1)
		name := oneOf(r, "a/x", "a/y", "b/x", "a/s")
		refill := fmt.Sprint("write ", name, " refill", i)
		if name == "a/s" {
			refill = "mkdir a/s"
		}
		steps = slices.Insert(steps, at+r.IntN(len(steps)-at), refill)
		steps = slices.Insert(steps, at, fmt.Sprint("mv ", name, " ", name, i))
	}
	return steps
}

func TestSavingAgainLosesNothingInRandomHistoriesUnderAQuota(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		h := randomSplit(r)
		h.cut = withSpans(r, h.cut)
		h.quota = 8 + r.Int64N(8)
		if complaint := h.play(t); complaint != "" {
			t.Error(complaint)
		}
	})
}

// Under any quota spans are staged, so this holds the stage against the real tree.
func TestAQuotaWithRoomChangesNothingInRandomHistories(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		random := randomSplit(r)
		cut := withSpans(r, random.cut)
		var outcomes []string
		for _, quota := range []int64{0, 1000} {
			h := splitHistory{common: slices.Clone(random.common), cut: slices.Clone(cut), since: slices.Clone(random.since), quota: quota}
			if complaint := h.play(t); complaint != "" {
				t.Fatal(complaint)
			}
			outcomes = append(outcomes, h.outcome)
		}
		if outcomes[0] != outcomes[1] {
			t.Errorf("%q\n%q\n%q\nwith no quota: %s\nwith one:      %s", random.common, cut, random.since, outcomes[0], outcomes[1])
		}
	})
}
