package client_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAJobIsToldThatASaveWhichLostItsSlotWasNotSaved(t *testing.T) {
	faketime.Test(t, testAJobIsToldThatASaveWhichLostItsSlotWasNotSaved)
}

func testAJobIsToldThatASaveWhichLostItsSlotWasNotSaved(t *testing.T) {
	cluster, alice, bob, _ := startForJobs(t, 1)
	token, dir := bob.token(client.TokenSpec{}), t.TempDir()
	first := bob.jobIn(dir, token)
	slot := first.apply(client.Mkdir("/build/out/a", none)).Version(0) >> 44
	cluster.Stop(0)
	brief, cancel := context.WithTimeout(first.ctx, time.Second)
	defer cancel()
	_, err := first.Apply(brief, client.Mkdir("/build/out/a/b", none))
	first.is(err, client.ErrMayApply)
	first.Close(brief)
	cluster.Restart(0)
	for isTaken := false; !isTaken; time.Sleep(250 * time.Millisecond) {
		next := bob.job(token)
		isTaken = next.apply(next.file("/build/out/next", "")).Version(0)>>44 == slot
	}

	var said strings.Builder
	home := must(client.NewJob(dir, token, "nightly"))
	again := must(client.Open(bob.ctx, client.Options{Home: home, Logger: slog.New(slog.NewTextHandler(&said, nil))}))
	must(again.Stat(bob.ctx, "/build/out/a"))
	bob.ok(again.Close(bob.ctx))
	alice.lists("/build/out/a")
	if !strings.Contains(said.String(), "was not saved") || strings.Contains(said.String(), "copy") {
		t.Error("the job was told:", said.String())
	}
}

func TestAJobsLogOfATreeOutlastsItsTokensEpoch(t *testing.T) {
	faketime.Test(t, testAJobsLogOfATreeOutlastsItsTokensEpoch)
}

func testAJobsLogOfATreeOutlastsItsTokensEpoch(t *testing.T) {
	_, alice, bob, token := startForJobs(t, 1)
	bob.apply(bob.file("/build/out/old", ""))
	afterToken := bob.view()
	alice.ok(alice.SetRetention(alice.ctx, time.Second))
	for err := error(nil); !errors.Is(err, client.ErrExpired); time.Sleep(100 * time.Millisecond) {
		bob.ok(err)
		alice.apply(alice.file("/clock", ""))
		bob.apply(bob.file("/clock", ""))
		_, err = afterToken.Stat(bob.ctx, "/build")
	}
	alice.ok(alice.SetRetention(alice.ctx, time.Hour))
	bob.apply(bob.file("/build/out/new", ""))

	job := bob.job(token)
	var paths []string
	log := job.Log("/build/out")
	job.ok(log.EachChange(job.ctx, 0, func(c client.RecentChange) bool {
		paths = append(paths, c.Path)
		return true
	}))
	if len(paths) != 1 || paths[0] != "/build/out/new" || log.Horizon == 0 {
		t.Errorf("the log has %v, back to epoch %d", paths, log.Horizon)
	}
}
