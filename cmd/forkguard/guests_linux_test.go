package main

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// hostBob starts a gateway on bob's home, with another folder, umask and spelling of the home than its guests have.
func (s shell) hostBob() (stop func(syscall.Signal)) {
	s.Helper()
	host := s.background(`home=$PWD/c/users/bob; exec >url; cd /; umask 077; exec forkguard --home $home gateway /`)
	s.ok("until test -s url; do sleep 0.05; done")
	return func(signal syscall.Signal) { host.Process.Signal(signal) }
}

func TestAGuestsFlagsDoNotReachItsHome(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir team secrets; echo key >secrets/key; ln -s $PWD/secrets team/link; alice put -r team /team`)
	s.hostBob()
	s.ok("bob sync synced /team")
	s.exits(1, "bob put synced/link/key /leak", "symlink")
}

func TestAHostTakesItsGuestsWordOnInputsAndStreams(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo hello | alice put - /f; ln -s /dev/stdout out; ln -s /dev/stdin in; echo text >text`)
	s.hostBob()
	s.prints("bob get /f out | cat; bob get /f out >printed; cat printed; test -L out", "hello\nhello\n")
	s.prints("bob put in /g <text; alice cat /g", "text\n")
	s.prints(`mkdir tree; touch tree/{a,b,c}; bob put -r --exclude-from <(echo a) --exclude-from <(echo b) tree /tree; alice ls /tree`, "c\n")
	if syscall.Geteuid() == 0 {
		s.exits(1, "setpriv --regid 4242 --clear-groups forkguard --home c/users/bob get /f got", "its group")
		s.ok("test ! -e got; setpriv --regid 4242 --clear-groups forkguard --home c/users/bob put text /h")
	}
}

func TestGuestsOutlastTheirHost(t *testing.T) {
	skip.Slow(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newShell(t)
			s.ok(`forkguard dev up c --nodes 1; mkdir team; echo '*.o' >list`)
			stop := s.hostBob()
			s.background("exec forkguard --home c/users/bob sync --watch --exclude-from list team /team 2>log")
			s.ok("until grep -qs 'in step' log; do sleep 0.05; done; rm list")
			stop(signal)
			s.prints("sleep 1; touch team/a.o team/b; until alice stat /team/b >/dev/null; do sleep 0.1; done; alice ls /team", "b\n")
		})
	}
}

func TestAStoppedHostFinishesAStreamAndServesMeanwhile(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkfifo go")
	stop := s.hostBob()
	put := s.background("{ head -c 1000000 /dev/zero; touch begun; read <go; bob ls /; echo end; } | bob put - /dump")
	s.ok("until test -e begun; do sleep 0.05; done")
	stop(syscall.SIGTERM)
	s.ok("sleep 0.5; echo >go")
	if err := put.Wait(); err != nil {
		t.Fatal(err)
	}
	s.prints("bob cat --offset 1000000 /dump", "end\n")
}

func TestACatGoesOnFromWhereItsHostEnded(t *testing.T) {
	skip.Slow(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newShell(t)
			s.ok("forkguard dev up c --nodes 1; head -c 8M /dev/urandom >big; alice put big /big; mkfifo go")
			stop := s.hostBob()
			cat := s.background("bob cat /big | { dd bs=1 count=1 status=none; touch begun; read <go; cat; } >got")
			s.ok("until test -e begun; do sleep 0.05; done")
			stop(signal)
			s.ok("sleep 2; echo >go")
			if err := cat.Wait(); err != nil {
				t.Fatal(err)
			}
			s.ok("cmp big got")
		})
	}
}

// timeout keeps the pipe open until the watch has exited, so the watch must not wait for the put.
func TestAHostDoesNotWaitForTheReaderOfItsOwnOutput(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1
		{ timeout 3 forkguard --home c/users/bob watch / 2>log || true; } | { until grep -qs watching log; do sleep 0.05; done; bob put - /log; }`)
}

func TestASuspendedHostIsNamed(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	stop := s.hostBob()
	running := s.background("exec forkguard --home c/users/bob watch / 2>running")
	s.ok("until grep -qs watching running; do sleep 0.05; done")
	stop(syscall.SIGSTOP)
	s.background("bob ls / 2>starting")
	s.ok("until grep -qs 'waiting for' starting && grep -qs 'waiting for' running; do sleep 0.1; done")
	running.Process.Signal(syscall.SIGTERM)
	s.ok("until grep -qs interrupted running; do sleep 0.1; done")
}
