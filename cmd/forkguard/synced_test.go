package main

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestSyncingAFolder(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkdir -p a/d; echo one >a/d/f.txt; echo secret >a/.env")
	s.exits(1, "alice sync nowhere /nothing", "neither")
	s.exits(2, "alice sync a .", "whole file system")
	s.exits(2, "alice sync a /team --exclude ./.env", "bad pattern")
	s.prints("alice sync -n --exclude .env a /team; alice ls /; ls -A a", "saved create     d/\nsaved create     d/f.txt\n.env\nd\n")
	s.prints("alice sync --exclude .env a /team; bob sync -v b /team", "local create     d/\nlocal create     d/f.txt\n")

	s.ok("echo alice >a/d/f.txt; echo bob >b/d/f.txt; alice sync --exclude .env a /team")
	s.holds(s.exits(0, "bob sync --json b /team | tr -d ' \n'", "both sides have changed d/f.txt"),
		`"complete":true`, `"side":"local","action":"conflict","path":"d/f.txt","type":"file","size":4,"kept":"d/f.conflict-bob-.*-[0-9]+\.txt"`)
	s.prints("alice sync --exclude .env a /team; cat a/d/f.txt a/d/f.conflict-*.txt", "alice\nbob\n")

	s.exits(1, "bob sync b /other", "is synced with /team")
	s.exits(1, "mv b moved; mkdir b; bob sync b /team", "nothing was changed", "--anew")
	s.prints("bob sync -v moved /team; ls b", "")
	s.exits(1, "bob sync c/users/bob/inside /team", "a device's home")
}

const untilTrue = "soon() { for _ in $(seq 600); do eval \"$1\" 2>/dev/null && return; sleep 0.1; done; echo \"never: $1\" >&2; return 1; }\n"

func TestAWatchedFolderOutlastsAnOutageAndAMissingDisk(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo one | alice put - /team/f")
	watch := s.background("exec forkguard --home c/users/bob --timeout 2s sync --watch --json b /team >out 2>said")
	s.ok(untilTrue + `soon 'grep -q "in step" said'; bob ls /team
		forkguard dev down c; echo offline >b/g; soon 'grep -q "still trying" said'
		forkguard dev up c; soon 'alice cat /team/g'
		mv b away; soon 'grep -q "nothing was changed" said'; echo two | alice put - /team/f; mv away b; soon 'grep -q two b/f'`)
	watch.Process.Signal(syscall.SIGTERM)
	if err := watch.Wait(); err != nil {
		t.Errorf("a signal ended it with %v", err)
	}
	s.holds(s.ok("cat out"), `{"side":"saved","action":"create","path":"g","type":"file","size":8}`)
}

func TestASyncChangesNothingAfterAnAlarmAndDeletesNothingAfterRecovery(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c; mkdir b; echo old >b/f; bob sync b /team; alice ls /;" + backUp + "echo new >b/f; echo new >b/g; bob sync b /team; cp -a b before;" + restore)
	s.exits(4, "bob sync b /team", "ALARM")
	s.exits(4, "bob sync --watch b /team", "ALARM")
	s.exits(4, "bob sync fresh /team", "ALARM")
	s.ok("diff -r b before; test ! -e fresh; alice resume $(alice resume); bob recover --forget")
	s.exits(0, "bob sync b /team", "gone back to an earlier state")
	s.prints("alice get -r /team a; cat a/f a/f.conflict-* a/g", "old\nnew\nnew\n")
}
