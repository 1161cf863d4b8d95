package trace

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	crowdDir     = "/drop"
	crowdWriters = 200

	buildReads = 20 // then a write and a rename
	sweepStats = 16
	chainSteps = 20 // in the "chains" profile, each of buildReads reads and a write
	hotFiles   = 16

	// The "churn" profile keeps this many of the files that it makes, and of the directories.
	churnFiles, churnDirs = 20_000, 1_000
)

// traffic is one pass over a generator's operations.
type traffic struct {
	*generator
	rng    *rand.Rand
	yield  func(Line, error) bool
	wanted func(user int) bool // whose reads need their paths
	done   bool
	number int
	now    time.Duration
	budget int64
	faults []Line

	shared    *area
	own       []*area // by user, in the profiles that have them
	returning int     // users who are back, in the "return" profile

	readBurst, updateBurst burst
}

func (g *generator) Ops() iter.Seq2[Line, error] { return g.ops(func(int) bool { return true }) }

func (g *generator) ops(wanted func(user int) bool) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		t := &traffic{generator: g, rng: rand.New(rand.NewPCG(g.Seed, 3)), yield: yield, wanted: wanted, budget: g.MaxBytes - g.treeBytes}
		t.divide()
		t.planFaults(plannedFaults[g.Profile])
		for i, scale := range g.Scales {
			if g.Profile == "solo" {
				t.solo(scale)
			} else {
				t.hold(scale, time.Duration(i+1)*g.Duration)
			}
		}
	}
}

func (t *traffic) length() time.Duration { return t.Duration * time.Duration(len(t.Scales)) }

var plannedFaults = map[string][]Line{
	"faults":   {{Op: Kill, Path: "leader"}, {Op: Pause, Path: "leader"}, {Op: Cut, Path: "leader"}, {Op: Wipe, Path: "any"}},
	"vouchers": {{Op: Kill, Path: Vouchers}, {Op: Pause, Path: Vouchers}},
}

// planFaults spreads faults over the run, each healed before the next.
func (t *traffic) planFaults(faults []Line) {
	part := t.length() / time.Duration(2*len(faults)+1)
	for i, f := range faults {
		f.At = (part * time.Duration(2*i+1)).Truncate(time.Microsecond)
		t.faults = append(t.faults, f, Line{At: (f.At + part).Truncate(time.Microsecond), Op: Heal, Path: "-"})
	}
}

// An activity starts at random moments, so many times a second at the peak.
type activity struct {
	rate float64
	do   func()
}

func (t *traffic) activities() []activity {
	const builds, sweeps = PeakUpdates / 10, PeakReads / 20 / sweepStats
	reading := activity{PeakReads - builds*buildReads - sweeps*sweepStats, func() { t.emit(t.read(t.reader())) }}
	updating, building, sweeping := activity{PeakUpdates - 2*builds, t.update}, activity{builds, t.build}, activity{sweeps, t.sweep}
	switch t.Profile {
	case "writes":
		return []activity{{PeakUpdates, func() {
			t.emit(Line{User: t.rng.IntN(t.Users), Op: Write, Path: t.newPath(t.anyDir(t.shared), ".o"), Size: 1024})
		}}}
	case "chains":
		return []activity{{PeakUpdates / chainSteps, t.chain}}
	case "hot":
		return []activity{
			{PeakReads, func() { t.emit(Line{User: t.user(readSkew), Op: Read, Path: t.hotFile()}) }},
			{PeakUpdates, func() { t.emit(Line{User: t.user(updateSkew), Op: Write, Path: t.hotFile(), Size: 1024}) }},
		}
	case "churn":
		return []activity{updating, building}
	case "readmostly":
		return []activity{reading, updating, building, sweeping, {sharedSaves, t.saveShared}}
	case "crowd":
		reading.rate += builds * buildReads * 0.9
		updating.rate /= 10
		building.rate /= 10
		return []activity{reading, updating, building, sweeping, {PeakUpdates * 0.9, func() {
			t.emit(t.write(t.rng.IntN(min(t.Users, crowdWriters)), t.newPath(crowdDir, ".o")))
		}}}
	}
	return []activity{reading, updating, building, sweeping}
}

// hold emits traffic at a multiple of the peak until end. One tenth of a
// second in twenty is a surge at half as much again, or in the "bursts" profile one in five at five times as much.
func (t *traffic) hold(scale float64, end time.Duration) {
	const slice = 100 * time.Millisecond
	surge, surgeOdds := 1.5, 20
	if t.Profile == "bursts" {
		surge, surgeOdds = 5, 5
	}
	activities, total := t.activities(), 0.0
	for _, a := range activities {
		total += a.rate
	}
	for t.now < end && !t.done {
		rate := scale * total / (1 + (surge-1)/float64(surgeOdds))
		if t.rng.IntN(surgeOdds) == 0 {
			rate *= surge
		}
		for until := min(t.now+slice, end); !t.done; {
			t.now = min(until, t.now+time.Duration(t.rng.ExpFloat64()/rate*1e9))
			t.dueEvents()
			if t.now == until {
				break
			}
			pick, i := t.rng.Float64()*total, 0
			for ; i < len(activities)-1 && pick >= activities[i].rate; i++ {
				pick -= activities[i].rate
			}
			activities[i].do()
		}
	}
}

// dueEvents emits what is scheduled rather than drawn: faults, and the return
// of the absent users within three seconds, five seconds before the end.
func (t *traffic) dueEvents() {
	for len(t.faults) > 0 && t.faults[0].At <= t.now {
		t.emit(t.faults[0])
		t.faults = t.faults[1:]
	}
	if t.Profile != "return" {
		return
	}
	absent := t.Users - t.present()
	back := min(1, (t.now-t.length()+5*time.Second).Seconds()/3) * float64(absent)
	for ; float64(t.returning) < back; t.returning++ {
		t.emit(t.read(t.present() + t.returning))
	}
}

// present is the number of users who are active from the start.
func (t *traffic) present() int {
	if t.Profile == "return" {
		return max(1, t.Users/20)
	}
	return t.Users
}

// solo is one user who saves and reads 1 KB files, each when the last is done.
func (t *traffic) solo(scale float64) {
	for range int(scale * 100 * t.Duration.Seconds()) {
		path := t.newPath(t.anyDir(t.shared), ".o")
		t.emit(Line{Chained: t.number > 0, Op: Write, Path: path, Size: 1024})
		t.emit(Line{Chained: true, Op: Read, Path: path})
	}
}

func (t *traffic) emit(l Line) {
	t.number++
	l.Chained = l.Chained && t.Profile != "open"
	l.Number, l.At = t.number, t.now.Truncate(time.Microsecond)
	t.done = t.done || !t.yield(l, nil)
}

// file draws a file by Zipf's law with a flattened top. Multiplying by a
// prime scatters the popular ones over the tree.
func (t *traffic) file(in *area) int { return t.fileAt(in, t.rng.Float64()) }

func (t *traffic) fileAt(in *area, draw float64) int {
	const flat, prime = 50, 2_654_435_761
	return in.firstFile + int((uint64(zipf(in.files, flat, draw))*prime+t.Seed%prime)%uint64(in.files))
}

func (t *traffic) anyDir(in *area) string { return in.dirs[t.rng.IntN(len(in.dirs))] }

// newPath makes a name that only the next line emitted can have.
func (t *traffic) newPath(dir, suffix string) string {
	return dir + "/out" + strconv.Itoa(t.number) + suffix
}

func (t *traffic) read(user int) Line {
	in := t.readsIn(user)
	l := Line{User: user, Op: Stat}
	if t.rng.IntN(5) < 2 {
		l.Op = Read
	}
	switch pick := t.rng.IntN(100); {
	case pick < 2:
		l.Op, l.Path = List, t.anyDir(in)
	case pick < 27: // a search along an include path
		draw, word := t.rng.Float64(), words[t.rng.IntN(len(words))]
		if l.Op = Stat; t.wanted(user) {
			l.Path = t.dirs[t.dirOf(t.fileAt(in, draw))] + "/" + word + ".h"
		}
		return l
	case pick < 35:
		recent := t.writesIn(user).recent
		l.Path = recent[t.rng.IntN(len(recent))]
	}
	if l.Path == "" {
		if draw := t.rng.Float64(); t.wanted(user) {
			l.Path = t.path(t.fileAt(in, draw))
		}
	}
	return l
}

func (t *traffic) write(user int, path string) Line {
	recent := t.writesIn(user).recent
	recent[t.number%len(recent)] = path
	return Line{User: user, Op: Write, Path: path, Size: t.size(t.rng, &t.budget)}
}

func (t *traffic) update() {
	user, churn := t.updater(), t.Profile == "churn"
	in := t.writesIn(user)
	switch pick := t.rng.IntN(100); {
	case churn && len(in.made) > churnFiles:
		t.emit(Line{User: user, Op: Remove, Path: t.take(&in.made)})
	case churn && len(in.madeDirs) > churnDirs:
		t.emit(Line{User: user, Op: Remove, Path: t.take(&in.madeDirs)})
	case pick < 40:
		t.emit(t.write(user, t.overwritten(in)))
	case pick < 44:
		dir := t.newPath(t.anyDir(in), ".d")
		in.madeDirs = append(in.madeDirs, dir)
		t.emit(Line{User: user, Op: Mkdir, Path: dir})
	case pick < 45 && len(in.madeDirs) > 0 && !churn:
		t.emit(Line{User: user, Op: Rename, Path: t.take(&in.madeDirs), To: t.newPath(t.anyDir(in), ".d")})
	case pick < 46 && len(in.madeDirs) > 0:
		t.emit(Line{User: user, Op: Remove, Path: t.take(&in.madeDirs)})
	case pick < 52 && len(in.made) > 0:
		t.emit(Line{User: user, Op: Rename, Path: t.take(&in.made), To: t.overwritten(in)})
	case pick < 67 && len(in.made) > 0:
		t.emit(Line{User: user, Op: Remove, Path: t.take(&in.made)})
	default:
		dir := t.anyDir(in)
		if len(in.madeDirs) > 0 && t.rng.IntN(5) == 0 && !churn { // which must be able to remove them
			dir = in.madeDirs[t.rng.IntN(len(in.madeDirs))]
		}
		path := t.newPath(dir, ".o")
		in.made = append(in.made, path)
		t.emit(t.write(user, path))
	}
}

// overwritten draws a file to replace. An area with none from the start gets one.
func (t *traffic) overwritten(in *area) string {
	if in.files == 0 {
		return in.dirs[0] + "/a.out"
	}
	return t.path(t.file(in))
}

// take removes one of paths at random, and returns it.
func (t *traffic) take(paths *[]string) string {
	s := *paths
	i := t.rng.IntN(len(s))
	path := s[i]
	s[i] = s[len(s)-1]
	*paths = s[:len(s)-1]
	return path
}

// build is a compiler's step: each operation waits for the one before, and
// the output is written under one name and renamed to another.
func (t *traffic) build() {
	user := t.user(updateSkew)
	for i := range buildReads {
		l := t.read(user)
		l.Chained = i > 0
		t.emit(l)
	}
	in := t.writesIn(user)
	dir := t.anyDir(in)
	output := t.write(user, t.newPath(dir, ".tmp"))
	output.Chained = true
	t.emit(output)
	final := t.newPath(dir, ".o")
	if t.Profile == "churn" {
		in.made = append(in.made, final)
	}
	t.emit(Line{Chained: true, User: user, Op: Rename, Path: output.Path, To: final})
}

// chain is a long script, in which each operation waits for the one before.
func (t *traffic) chain() {
	user := t.user(readSkew)
	for i := range chainSteps * (buildReads + 1) {
		var l Line
		if i%(buildReads+1) < buildReads {
			l = t.read(user)
		} else {
			l = t.write(user, t.newPath(t.anyDir(t.shared), ".o"))
		}
		l.Chained = i > 0
		t.emit(l)
	}
}

func (t *traffic) hotFile() string { return t.path(t.rng.IntN(min(t.Files, hotFiles))) }

// sweep is one user asking about many neighbouring files at once.
func (t *traffic) sweep() {
	user := t.user(readSkew)
	in := t.readsIn(user)
	first := t.file(in) - in.firstFile
	for i := range sweepStats {
		l := Line{User: user, Op: Stat}
		if t.wanted(user) {
			l.Path = t.path(in.firstFile + (first+i)%in.files)
		}
		t.emit(l)
	}
}
