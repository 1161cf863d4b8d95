package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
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
				if bob.MayWrite(bob.ctx, dir+"/f") != nil { // he has been out of a directory above
					job.is(job.try(client.Unlink(dir+"/f")), client.ErrPermission)
					alice.ok(alice.rule(dir, who("alice", "bob"), who("alice", "bob"), false))
				}
				saved[dir] = fmt.Sprint(step, i)
				job.apply(job.file(dir+"/f", saved[dir]))
			}
		}
		fresh.ok(fresh.Close(fresh.ctx))
	}
}

// Zones come and go in and around a token's directories, and readers, groups and keys change.
// Jobs never get a key of a zone that the token does not name, and work in the others wherever its maker can.
func TestATokenWithNoInnerZonesHasOnlyThoseThatItNames(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 3) {
		faketime.Run(t, fmt.Sprint(seed), func(t *testing.T) { mixZonesAndJobs(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func mixZonesAndJobs(t *testing.T, rng *rand.Rand) {
	_, alice, bob := start(t, 1)
	named := []string{"/out", "/out/way/named"}
	dirs := []string{"/out", "/out/a", "/out/b", "/out/way", "/out/way/named", "/out/way/named/c"}
	isZone := map[string]bool{"/out": true, "/out/a": true}
	isOpen := maps.Clone(isZone)
	alice.ok(alice.AddToGroup(alice.ctx, "team", "alice"))
	alice.mkzone("/out", everybody...)
	alice.mkzone("/out/a", everybody...)
	for _, dir := range dirs[2:] {
		alice.apply(client.Mkdir(dir, none))
	}
	token := bob.token(client.TokenSpec{Dirs: named, NoInnerZones: true})
	running := bob.job(token)

	for step := range 8 {
		dir := dirs[rng.IntN(len(dirs))]
		readers := [][]string{who("alice", "bob"), who("@team"), who("alice")}[rng.IntN(3)]
		if isZone[dir] && rng.IntN(3) == 0 && isOpen[dir] { // A directory with files cannot become a zone for everyone.
			readers = everybody
		}
		switch choice := rng.IntN(8); {
		case choice == 0:
			alice.ok(alice.ReplaceKeys(alice.ctx))
		case choice == 1:
			alice.ok(alice.AddToGroup(alice.ctx, "team", "bob"))
		case choice == 2:
			alice.ok(alice.AddToGroup(alice.ctx, "team", "bob"))
			alice.ok(alice.RemoveFromGroup(alice.ctx, "team", "bob"))
		case choice == 3 && !isZone[dir]:
			alice.ok(alice.BeginPrivate(alice.ctx, client.Rule{Path: dir, Readers: readers, Writers: readers}))
			running.holdsKeysOnlyOf(alice, named...)
			fallthrough
		default:
			alice.makePrivate(dir, readers...)
			alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: dir, Readers: readers, Writers: readers}))
			isZone[dir], isOpen[dir] = true, slices.Equal(readers, everybody)
		}

		fresh := bob.job(token)
		fresh.holdsKeysOnlyOf(alice, named...)
		for _, dir := range dirs {
			zone, file, text := dir, dir+"/f", fmt.Sprint(step)
			for !isZone[zone] {
				zone = path.Dir(zone)
			}
			alice.apply(alice.file(file, text))
			_, _, makers := bob.ReadFile(bob.ctx, file)
			for _, job := range []user{running, fresh} {
				if errors.Is(makers, client.ErrPermission) || !slices.Contains(named, zone) {
					_, _, err := job.ReadFile(job.ctx, file)
					job.is(err, client.ErrPermission)
					job.is(job.try(client.Unlink(file)), client.ErrPermission)
					continue
				}
				bob.ok(makers)
				job.reads(file, text)
				if bob.MayWrite(bob.ctx, file) != nil { // he has been out of a directory above
					job.is(job.try(client.Unlink(file)), client.ErrPermission)
					alice.ok(alice.ChangeRule(alice.ctx, zone, func(r *client.Rule, _ bool) error { r.Writers = r.Readers; return nil }))
				}
				job.apply(job.file(file, text))
			}
		}
		fresh.ok(fresh.Close(fresh.ctx))
	}
}
