package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// Readers and keys change, and some of those calls are interrupted. After each, a
// running job and a new one can read and write exactly where their token's maker can.
func TestJobsDoWhatTheirMakerCanAcrossChangesOfKeys(t *testing.T) {
	for seed := range seeded.Seeds(t, 3) {
		faketime.Run(t, fmt.Sprint(seed), func(t *testing.T) { mixKeyChangesAndJobs(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func mixKeyChangesAndJobs(t *testing.T, rng *rand.Rand) {
	_, alice, bob := start(t, 1)
	zones := []string{"/team", "/team/out", "/team/out/inner", "/other"}
	reads := map[string]bool{}
	saved := map[string]string{}
	for _, dir := range zones {
		alice.mkzone(dir, "alice", "bob")
		alice.apply(alice.file(dir+"/f", ""))
		reads[dir] = true
	}
	token := bob.confinedToken("/team/out", "/other")
	running := bob.job(token)

	for step := range 8 {
		ctx, interrupt := context.WithCancel(alice.ctx)
		if rng.IntN(2) == 0 {
			time.AfterFunc(time.Duration(rng.IntN(30))*time.Millisecond, interrupt)
		}
		dir := zones[rng.IntN(len(zones))]
		readers := []string{"alice", "bob"}
		if reads[dir] {
			readers = readers[:1]
		}
		var err error
		if rng.IntN(4) == 0 {
			err = alice.ReplaceKeys(ctx)
		} else {
			err = alice.SetRule(ctx, client.Rule{Path: dir, Readers: readers, Writers: readers})
			reads[dir] = !reads[dir]
		}
		if ctx.Err() == nil {
			alice.ok(err)
		}
		interrupt()
		alice.ok(alice.FinishKeyChange(alice.ctx))

		fresh := bob.job(token)
		for _, dir := range zones[1:] {
			_, _, makers := bob.ReadFile(bob.ctx, dir+"/f")
			for i, job := range []user{running, fresh} {
				if errors.Is(makers, client.ErrPermission) {
					job.is(job.try(client.Unlink(dir+"/f")), client.ErrPermission)
					_, _, err := job.ReadFile(job.ctx, dir+"/f")
					job.is(err, client.ErrPermission)
					continue
				}
				bob.ok(makers)
				job.reads(dir+"/f", saved[dir])
				saved[dir] = fmt.Sprint(step, i)
				job.apply(job.file(dir+"/f", saved[dir]))
			}
		}
		fresh.ok(fresh.Close(fresh.ctx))
	}
}
