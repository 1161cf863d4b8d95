package main

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestWatchPrintsChangesUntilSignalled(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	watch := s.background("exec forkguard --home c/users/bob watch /docs >changes 2>log")
	s.ok("until grep -qs watching log; do sleep 0.05; done")
	s.ok("echo 1 | alice put - /docs/a; echo 2 | alice put - /other; bob mv /docs/a /docs/b; alice rm /docs/b")
	s.prints("until grep -q remove changes; do sleep 0.05; done; cut -f3- changes",
		"alice\tmkdir\t/docs\nalice\twrite\t/docs/a\nbob\trename\t/docs/a\t/docs/b\nalice\tremove\t/docs/b\n")
	if err := watch.Process.Signal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := watch.Wait(); err != nil {
		t.Fatal(err)
	}
}
