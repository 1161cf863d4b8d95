//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// buildLanes is how many builds one worker runs at once.
const buildLanes = 3

// buildDirs cover all boards but the last of the registers.
func buildDirs() []string {
	dirs := []string{keptDir, path.Dir(lockFile), path.Dir(privateBoard.name)}
	for _, b := range allBoards {
		if b.name != uncoveredBoard().name && b.name != privateBoard.name {
			dirs = append(dirs, b.name)
		}
	}
	return dirs
}

// giveOwnKeys sees to it that some directories have rules with readers, as tokens need by default.
func giveOwnKeys(rules map[string]client.Rule, dirs []string) {
	everyone := []string{"everyone"}
	for _, dir := range dirs {
		rule, hasRule := rules[dir]
		if !hasRule {
			rule = client.Rule{Path: dir, Writers: everyone}
		}
		if rule.Readers == nil {
			rule.Readers = everyone
		}
		rules[dir] = rule
	}
}

// hireBuilders adds a worker for each kind of token.
func (c *conductor) hireBuilders() {
	for _, kind := range []string{"countersigned", "unattended"} {
		made := c.as("bob", "", append([]string{"token", "create", "--ttl", "7d", "--" + kind}, buildDirs()...)...)
		check(made.err())
		w := &worker{name: kind, job: Job{Role: Builder, Token: strings.TrimSpace(made.out), Address: c.network.addWorker(len(c.workers))}}
		c.workers = append(c.workers, w)
		c.builders++
		c.harassed = append(c.harassed, w, w)
	}
}

func uncoveredBoard() board { return registerBoards[len(registerBoards)-1] }

// runBuilder first finishes the builds that a kill has cut short, since only a job's next save settles its last.
func runBuilder(stopping context.Context, job *Job, record *recorder) {
	dir := filepath.Join(job.Dir, "builds-from-"+job.Address)
	build := func(name string, number uint64, length time.Duration) {
		ending, cancel := context.WithTimeout(stopping, length)
		defer cancel()
		empty := filepath.Join(dir, name)
		s := &session{Device: Device{Name: name, Home: must(client.NewJob(empty, job.Token, name))}, job: job, record: record, stopping: ending}
		s.run(number)
		done := filepath.Join(dir, "done-"+name)
		check(errors.Join(os.Rename(empty, done), os.RemoveAll(done)))
	}
	var lanes sync.WaitGroup
	for _, left := range must(filepath.Glob(dir + "/build-*")) {
		lanes.Go(func() { build(filepath.Base(left), 0, 0) })
	}
	for lane := range uint64(buildLanes) {
		rng := rand.New(rand.NewPCG(job.Seed, job.Process<<8|lane))
		lanes.Go(func() {
			for number := lane; stopping.Err() == nil; number += buildLanes {
				longest := pick(rng, []time.Duration{time.Second, time.Second, 15 * time.Second})
				build(fmt.Sprintf("build-%d-%d", job.Process, number), number, between(rng, 100*ms, longest))
			}
		})
	}
	lanes.Wait()
}

func buildTasks() []task {
	return []task{
		{(*thread).useCoveredBoards, 80 * ms},
		{(*thread).readLeased, 30 * ms},
		{(*thread).writeLeased, 400 * ms},
		{(*thread).usePipeline, 800 * ms},
		{(*thread).append, 600 * ms},
		{(*thread).useLock, 400 * ms},
		{(*thread).keep, 300 * ms},
		{(*thread).logCoveredBoard, time.Second},
	}
}

func (t *thread) logCoveredBoard() {
	t.log(registerBoards[0], pick(t.rng, registerBoards[0].paths), 30)
}

// useCoveredBoards also tries what the token does not allow.
func (t *thread) useCoveredBoards() {
	switch n := t.rng.IntN(20); {
	case n == 0:
		t.call(Op{Kind: Trespass, What: "a job's write in /protected"}, func(ctx context.Context, _ *Op) error {
			_, err := t.client.WriteFile(ctx, pick(t.rng, protectedBoard.paths), []byte("trespass"))
			return err
		})
	case n == 1:
		t.call(Op{Kind: Trespass, What: "a read outside the token"}, func(ctx context.Context, _ *Op) error {
			_, _, err := t.client.ReadFile(ctx, pick(t.rng, uncoveredBoard().paths))
			return err
		})
	case n == 2:
		t.look(Op{Board: protectedBoard.name}, protectedBoard)
	case n < 6:
		t.look(Op{Board: registerBoards[0].name}, registerBoards[0])
	case n < 9:
		t.saveOn(registerBoards[0], Change{Action: Write, Path: pick(t.rng, registerBoards[0].paths), Size: anySize(t.rng)})
	default:
		t.lookOrChange(pick(t.rng, []board{nameBoards[0], nameBoards[1], privateBoard}))
	}
}

// revokeBusyToken revokes a token whose job is saving all the time.
func (c *conductor) revokeBusyToken() {
	made := c.admin("token", "create", "--unattended", "--shared-keys", floodDir, path.Dir(lockFile))
	id, _, _ := strings.Cut(c.admin("token", "list").out, " ")
	home, err := client.NewJob(c.home("leaver-"+id), made.out, "leaver")
	if !c.demand(ruleAdmin, "token create", errors.Join(made.err(), err)) {
		return
	}
	c.underCrashes(func(rng *rand.Rand) {
		revoked := make(chan struct{})
		time.AfterFunc(between(rng, 500*ms, 1500*ms), func() {
			c.administer("token", "revoke", id)
			close(revoked)
		})
		c.outstay(Device{Name: "leaver-" + id, Home: home}, nil, revoked)
	})
}
