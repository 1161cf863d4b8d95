//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A recovery run is a series of rounds. Each starts a new cluster, has the work of some
// authors cut off, and then goes on as docs/alarms.md says: resume, and recover --save-again.

// cutOffs are the ways in which work is cut off.
var cutOffs = map[string]func(*round){
	"fork":         (*round).fork,
	"restore":      (*round).restoreOnce,
	"two-restores": (*round).restoreTwice,
}

const (
	authorsPerRound = 8
	colleague       = "colleague" // works on the chosen history before the authors recover
)

type round struct {
	*run
	cluster     string
	authors     []*author
	programmers []*programmer
	lastPolicy  policyListing // before anything was cut off
}

func recordRecovery(o options, dir string, length time.Duration) {
	// The nodes of `dev up` would outlive this process, so a signal lets the round end first.
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	end := time.Now().Add(length)
	for i := 0; time.Now().Before(end); i++ {
		check(interrupted.Err())
		name := o.profile.scenarios[i%len(o.profile.scenarios)]
		if cutOffs[name] == nil {
			check(fmt.Errorf("%q is no way to cut off work", name))
		}
		r := &round{run: newRun(o, filepath.Join(dir, fmt.Sprintf("round-%03d-%s", i, name)))}
		r.rng = rand.New(rand.NewPCG(o.seed, uint64(100+i)))
		r.cluster = r.path("cluster")
		r.play(name)
	}
}

func (r *round) play(name string) {
	defer func() {
		execute("", r.program, "dev", "down", r.cluster)
		for _, disk := range must(filepath.Glob(r.cluster + "/nodes/*/data")) {
			check(os.RemoveAll(disk))
		}
	}()
	users := []string{"admin", colleague, bulkUser}
	for i := range authorsPerRound {
		a := newAuthor(r.run, fmt.Sprint("author-", i), setting(i)%settings)
		r.authors = append(r.authors, a)
		users = append(users, a.name)
	}
	r.programmers = []*programmer{newProgrammer(r.run, "small-db", 100), newProgrammer(r.run, "large-db", 30_000)}
	for _, p := range r.programmers {
		users = append(users, p.name)
	}
	mustRun(r.program, "dev", "up", r.cluster, "--users", strings.Join(users, ","), fmt.Sprint("--hostile=", name == "fork"))
	check(os.Symlink("cluster/users", r.path("users")))
	check(os.Symlink("cluster/root-key", r.path("root-key")))
	check(r.admin("mkdir", keptDir).err())
	r.setUpPolicy()
	for _, a := range r.authors {
		a.setUp()
	}
	r.allAtWork((*author).furnish)
	for _, p := range r.programmers {
		p.furnish()
	}

	cutOffs[name](r)

	for _, a := range r.authors {
		a.chosen = a.fetch(colleague)
		if a.rng.IntN(2) == 0 {
			a.beOvertaken()
		}
		if a.setting == jobArea {
			a.beOvertakenByJob()
		}
		a.overtaken = a.fetch(colleague)
	}
	r.allAtWork((*author).saveAgain)
	for _, p := range r.programmers {
		p.saveAgainAndJudge()
	}
	for _, a := range r.authors {
		a.judgeRecovered(a.fetch(colleague))
		r.demand(ruleNotes, a.name, r.as(a.name, r.as(colleague, "", "note").out, "compare", "-").err())
	}
	r.demand(ruleAudit, "audit", r.admin("audit").err())
	r.demand(ruleAudit, "check", r.admin("check").err())
}

// work has the programmers work beside the authors.
func (r *round) work() {
	var programming sync.WaitGroup
	for _, p := range r.programmers {
		programming.Go(p.work)
	}
	r.allAtWork((*author).work)
	programming.Wait()
}

// allAtWork has all authors do something at once, while one node after another fails.
func (r *round) allAtWork(work func(*author)) {
	ctx, done := context.WithCancel(context.Background())
	var working sync.WaitGroup
	for _, a := range r.authors {
		working.Go(func() { work(a) })
	}
	go func() {
		working.Wait()
		done()
	}()
	for ctx.Err() == nil {
		time.Sleep(between(r.rng, 0, 200*ms))
		r.fault(pick(r.rng, []string{"kill", "pause", "cut"}), pick(r.rng, []string{"leader", "any"}))
		time.Sleep(between(r.rng, 0, time.Second))
		r.fault("heal")
	}
}

func (r *round) fault(args ...string) {
	r.say("%s", strings.Join(args, " "))
	mustRun(r.program, slices.Concat([]string{"--timeout", patience.String(), "dev", "fault", r.cluster}, args)...)
}

// fork gives each author a branch, and then takes them all back to the real history.
func (r *round) fork() {
	attack := []string{"dev", "attack", r.cluster, "fork"}
	for _, a := range r.authors {
		attack = append(attack, a.name)
	}
	for _, p := range r.programmers {
		attack = append(attack, p.name)
	}
	r.say("fork")
	mustRun(r.program, attack...)
	r.work()
	r.amendPolicy()
	r.say("end the fork")
	mustRun(r.program, "dev", "attack", r.cluster, "--stop")
	r.demandAlarms()
	r.resume()
}

func (r *round) restoreOnce() {
	b := r.backUp("backup")
	r.work()
	r.amendPolicy()
	r.restore(b)
	r.demandAlarms()
}

// restoreTwice goes back to a backup, and once all have ended their alarms, to an older one.
func (r *round) restoreTwice() {
	older := r.backUp("older")
	r.work()
	r.amendPolicy()
	newer := r.backUp("newer")
	r.work()
	r.restore(newer)
	r.demandAlarms()
	for _, a := range r.authors {
		r.demand(ruleRecovered, a.name+" ends the first alarm", r.as(a.name, "", "recover").err())
	}
	for _, p := range r.programmers {
		r.demand(ruleRecovered, p.name+" ends the first alarm", r.as(p.name, "", "recover").err())
	}
	r.restore(older)
	r.demandAlarms()
}

// demandAlarms demands that no author goes on as if nothing had been cut off.
func (r *round) demandAlarms() {
	for _, a := range r.authors {
		var err error
		if listed := r.as(a.name, "", "ls", a.area); listed.code != exitTampering {
			err = fmt.Errorf("ls exits with %d, and raises no alarm: %s", listed.code, listed.complaint)
		}
		r.demand(ruleNoRollback, a.name, err)
	}
}

func (r *round) resume() {
	r.say("resume")
	survey := r.admin("resume")
	resumed, head := survey, strings.TrimSpace(survey.out)
	if survey.code == 0 {
		resumed = r.admin("resume", head)
	}
	// The manual has resume refuse this, until it is told to go on.
	if resumed.code != 0 && strings.Contains(resumed.complaint, "/was-scratch") {
		resumed = r.admin("resume", "--accept-lost-rules", head)
	}
	r.demand(ruleAdmin, "resume", resumed.err())
	check(resumed.err())
	r.judgePolicy(survey.complaint)
}

// A backup is a folder, and the files that were saved before it was begun.
type backup struct {
	dir   string
	files tree
}

func (r *round) onNode(id int, action, dir string) result {
	node := filepath.Join(r.cluster, "nodes", strconv.Itoa(id))
	return execute("", r.program, "node", action, node, dir, "--genesis", r.cluster+"/genesis")
}

// backUp makes a backup while one node is down, and files of all sizes are being saved.
func (r *round) backUp(name string) backup {
	b := backup{dir: r.path(name), files: tree{}}
	for i := range 20 {
		b.files[fmt.Sprint("f", i)] = string(extend(nil, r.rng.Uint64(), anySize(r.rng)+i%4*maxCarried))
	}
	b.files.write(b.dir + ".files")
	check(r.as(bulkUser, "", "put", "-r", b.dir+".files", keptDir+"/"+name).err())
	r.fault("kill", strconv.Itoa(1+r.rng.IntN(2)))
	s := &session{Device: Device{Name: bulkUser, Home: r.home(bulkUser)}, job: &Job{}, record: r.record}
	if s.open() != OK {
		check(errors.New("the home of " + bulkUser + " does not open"))
	}
	s.keepFilesDuring(2, 2*maxCarried, func() {
		r.say("back up into %s", name)
		r.demand(ruleBackup, "node backup", silentSuccess(r.onNode(0, "backup", b.dir)))
	})
	s.close()
	r.fault("heal")
	return b
}

func silentSuccess(r result) error {
	if r.code == 0 && strings.Contains(r.complaint, "warning") {
		return errors.New(r.complaint)
	}
	return r.err()
}

// restore loses the whole cluster, brings it back from a backup, and goes on from there.
func (r *round) restore(b backup) {
	r.loseAllDisks()
	if r.rng.IntN(2) == 0 {
		r.backUpEmptyNodes(b)
	}
	r.restoreDamagedCopy(b)
	r.say("restore from %s", filepath.Base(b.dir))
	for id := range 3 {
		r.demand(ruleBackup, "node restore", silentSuccess(r.onNode(id, "restore", b.dir)))
	}
	mustRun(r.program, "--timeout", patience.String(), "dev", "up", r.cluster)
	r.resume()
	fetched := b.dir + ".fetched"
	err := r.admin("get", "-r", keptDir+"/"+filepath.Base(b.dir), fetched).err()
	if err == nil {
		err = b.files.differsFrom(fetched)
	}
	r.demand(ruleBackup, "the files in "+filepath.Base(b.dir), err)
}

func (r *round) loseAllDisks() {
	r.say("lose all disks")
	mustRun(r.program, "dev", "down", r.cluster)
	for _, disk := range must(filepath.Glob(r.cluster + "/nodes/*/data")) {
		check(os.RemoveAll(disk))
	}
}

// backUpEmptyNodes is the nightly backup that runs before anybody has noticed the loss.
// It may fail, but the backup must still be good afterwards.
func (r *round) backUpEmptyNodes(b backup) {
	mustRun(r.program, "dev", "up", r.cluster, "--only", "0,1,2")
	time.Sleep(3 * time.Second)
	nightly := execute("", "timeout", "5", r.program, "node", "backup", r.cluster+"/nodes/0", b.dir, "--genesis", r.cluster+"/genesis")
	r.say("a backup of the empty nodes: %v", nightly.err())
	r.loseAllDisks()
}

// restoreDamagedCopy demands that a restore tells of a backup whose largest pack has been cut short.
func (r *round) restoreDamagedCopy(b backup) {
	damaged := b.dir + ".damaged"
	mustRun("cp", "-a", b.dir, damaged)
	defer os.RemoveAll(damaged)
	var largest string
	var size int64
	for _, pack := range must(filepath.Glob(damaged + "/blocks/*.pack*")) {
		if info := must(os.Stat(pack)); info.Size() > size {
			largest = pack
			size = info.Size()
		}
	}
	if largest == "" {
		r.demand(ruleBackup, "the blocks in "+filepath.Base(b.dir), errors.New("there are none"))
		return
	}
	check(os.Truncate(largest, maxCarried))
	var err error
	if silentSuccess(r.onNode(0, "restore", damaged)) == nil {
		err = errors.New("it exits with 0, and warns of nothing")
	}
	r.demand(ruleBackup, "a restore from a damaged copy", err)
	check(os.RemoveAll(r.cluster + "/nodes/0/data"))
}

// judgeRound adds to a round's demands that no call fails. Nobody makes a call after an alarm.
func judgeRound(r *report, h *history) {
	for _, op := range slices.Concat(h.byKind[Call], h.byKind[Update]) {
		refused := op.Outcome == NotFound || op.Outcome == Exists || strings.Contains(op.Error, "not empty")
		if strings.HasSuffix(op.What, overQuota) {
			r.judge(rulePolicy, op.Outcome != OK, "a quota lets this pass: %v", op)
			refused = refused || strings.Contains(op.Error, "quota exceeded")
		}
		r.judge(ruleNoFailure, h.isAnswer(op) || op.Kind == Call && refused, "%v", op)
	}
	judgeDemands(r, h)
}
