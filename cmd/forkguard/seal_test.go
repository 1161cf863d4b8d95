package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

var reportingCommands = []string{"cat /f", "cat /missing", "ls /", "stat /f", "log /f", "get /f got", "get -r / got", "rm /missing", "mkdir /d"}

// Bob is on a fork whose servers never order his seals.
func TestWhateverACommandReportsItsNoteProvesTheFork(t *testing.T) {
	skip.Slow(t)
	for _, command := range reportingCommands {
		t.Run(command, func(t *testing.T) {
			s := newShell(t)
			s.ok("forkguard dev up c --hostile --nodes 1; echo old | alice put - /f; bob cat /f")
			s.ok("forkguard dev attack c fork alice bob; forkguard dev attack c withhold-seals bob; echo new | alice put - /f")
			s.ok("bob " + command + " || test $? = 1; forkguard dev down c")
			s.prints("bob --timeout 100ms note >note; alice --timeout 100ms compare note || true", "forked\n")
		})
	}
}

func TestANoteProvesTheForkThoughTheHostThatGaveTheAnswerIsKilled(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --hostile --nodes 1; echo old | alice put - /f; bob cat /f")
	s.background("echo $$ >host.pid; exec forkguard --home c/users/bob listen 127.0.0.1:0 2>bob.log")
	s.ok(listening + "at bob.log")
	s.ok("forkguard dev attack c fork alice bob; forkguard dev attack c withhold-seals bob; echo new | alice put - /f")
	s.prints("bob cat /f; kill -9 $(cat host.pid); forkguard dev down c", "old\n")
	s.prints("bob --timeout 500ms note >note; alice --timeout 500ms compare note || true", "forked\n")
}

func TestWithSealAlwaysACommandReportsNothingBeforeItsSeal(t *testing.T) {
	skip.Slow(t)
	for name, host := range map[string]bool{"alone": false, "through a host": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.ok("forkguard dev up c --hostile --nodes 1; echo old | alice put - /f; bob cat /f; bob settings seal always")
			if host {
				s.background("exec forkguard --home c/users/bob listen 127.0.0.1:0 2>bob.log")
				s.ok(listening + "at bob.log")
			}
			s.ok("forkguard dev attack c fork alice bob; forkguard dev attack c withhold-seals bob; echo new | alice put - /f")
			for _, command := range reportingCommands {
				if out := s.exits(3, "bob --timeout 500ms "+command); out != "" {
					t.Errorf("%s printed %q", command, out)
				}
				s.ok("test ! -e got")
			}
		})
	}
}

func TestExitZeroMeansThatANoteSettlesAComparison(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --hostile --nodes 1; echo old | alice put - /f; bob cat /f")
	s.background("exec forkguard --home c/users/bob listen 127.0.0.1:0 2>bob.log")
	s.ok(listening + "at bob.log; forkguard dev attack c fork alice bob; echo new | alice put - /f")
	s.prints("bob cat /f; forkguard dev down c", "old\n")
	s.prints("bob --timeout 500ms note >note; alice --timeout 500ms compare note || true", "forked\n")
}

func TestTheSealSetting(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	s.prints("bob settings | grep seal; bob settings seal auto; bob settings | grep seal; bob mkdir /d", "seal auto\nseal auto\n")
	s.prints("bob settings seal always; bob settings | grep seal", "seal always\n")
	s.exits(2, "bob settings seal never", "auto or always")
}

func TestTheLeasesSetting(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	s.prints("bob settings | grep leases; bob settings leases no; bob settings | grep leases", "leases yes\nleases no\n")
	s.exits(2, "bob settings leases never", "yes or no")
}

func TestReadsAreSyncedUnlessASettingSaysOtherwise(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	s.prints("bob settings | grep sync; bob settings sync saves; bob settings | grep sync", "sync reads\nsync saves\n")
}

// The original's saves end the copy's pins on the other side, so the copy must leave a mark of its own.
func TestACopiedHomeThatOnlyReadsProvesItsForkInASmallTeam(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --hostile --nodes 1; echo old | alice put - /f; bob mkdir /d; cp -a c/users/bob copy")
	s.prints("forkguard dev attack c fork bob; echo new | alice put - /f; forkguard --home copy cat /f; forkguard dev attack c --stop >&2", "old\n")
	s.ok("for i in $(seq 8); do bob mkdir /$i; done; alice mkdir /a; alice mkdir /b; forkguard dev down c")
	s.prints("forkguard --home copy --timeout 100ms note >note; alice --timeout 100ms compare note || true", "forked\n")
}
