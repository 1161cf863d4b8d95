package main

import (
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// backUp and restore work on the cluster "c" as an operator would.
const (
	backUp  = "forkguard dev down c; cp -a c/nodes backup; forkguard dev up c\n"
	restore = "forkguard dev down c; rm -r c/nodes; mv backup c/nodes; forkguard dev up c\n"
	// listening waits for a listener whose messages go to a file, and prints its address.
	listening = `at() { until grep -qs 'notes at' $1; do sleep 0.05; done; sed -n 's/.*notes at //p' $1; }; `
)

func (s shell) shows(got string, words ...string) {
	s.Helper()
	for _, word := range words {
		if !strings.Contains(got, word) {
			s.Fatalf("%q is missing from:\n%s", word, got)
		}
	}
}

func TestRecoveryFromABackup(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --users alice,bob,carol,dave; echo 1 | bob put - /kept; echo 1 | bob put - /both; echo 1 | bob put - /gone
		carol ls /; alice group add release bob carol;` + backUp + `
		echo 2 | bob put - /new/small; echo bob | bob put - /both; bob rm /gone
		head -c 3000000 /dev/urandom >big; bob put big /big; rm -rf c/users/bob/cache
		alice revoke dave; alice group remove release bob; echo a | alice put - /a; bob ls /; bob note >old;` + restore)

	s.exits(4, "bob recover", "no administrator has chosen")
	s.exits(4, "bob ls /", "ALARM")
	s.exits(1, "bob resume", "only an administrator")
	s.exits(0, "alice resume >head", "does NOT hold", "now: device dave/", "now: bob is in group release")
	s.exits(1, "alice resume $(sed 's/:./:/; s/$/0/' head)", "does not go through")
	s.exits(4, "alice ls /", "ALARM")
	s.exits(4, "bob recover", "the alarm stands")

	s.shows(s.exits(0, "alice resume $(cat head)", "Recovered", "generation 1"), "write /a\n")
	s.exits(1, "forkguard --home c/users/dave ls /", "revoked")
	s.prints("echo carol | carol put - /both; carol group list | grep -c bob || true", "0\n")
	s.exits(1, "carol compare old", "another generation")

	s.prints("bob recover | cut -d' ' -f2-", "mkdir /new\nwrite /new/small\nwrite /both\nremove /gone\nwrite /big\n")
	s.exits(1, "bob recover --save-again", "Cut off: 5 changes", "yours is /both.cut-off", "NOT saved again: write /big", "neither on this device")
	s.prints("carol ls /; carol cat /new/small; carol cat /both; carol cat /both.cut-off", "both\nboth.cut-off\nkept\nnew\n2\ncarol\nbob\n")
	s.prints("bob recover --forget | cut -d' ' -f2-; bob recover", "write /big\n")
	s.prints("alice recover --save-again >/dev/null; bob cat /a; bob note | carol compare -", "a\nconsistent\n")
	s.shows(s.ok("bob audit"), "true: ")
	s.shows(s.exits(4, "forkguard evidence c/users/bob/evidence/*/alarm"), "two histories", "signed by: node")

	// The same amendment does not end a second alarm.
	s.ok(backUp + "echo 3 | bob put - /again;" + restore)
	s.exits(4, "bob recover", "since generation 1")
	s.prints("alice resume $(alice resume); bob recover | cut -d' ' -f2-", "write /again\n")
}

func TestRecoveryKeepsAColleaguesNewerFile(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo original | alice put - /f;" + backUp + `
		bob mv /f /f~; echo bob | bob put - /f; bob rm /f~;` + restore + `
		alice resume $(alice resume); echo carol | carol put - /f`)
	s.exits(0, "bob recover --save-again", "yours is /f.cut-off")
	s.prints("carol ls /; carol cat /f /f.cut-off", "f\nf.cut-off\ncarol\nbob\n")
}

func TestTheNewestCutOffVersionWinsWhoeverRecoversFirst(t *testing.T) {
	skip.Slow(t)
	for _, order := range [][2]string{{"bob", "carol"}, {"carol", "bob"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			s := newShell(t)
			s.ok("forkguard dev up c --nodes 1; echo original | alice put - /f;" + backUp + `
				echo older | bob put - /f; echo newer | carol put - /f;` + restore + "alice resume $(alice resume)")
			s.ok(order[0] + " recover --save-again")
			s.exits(0, order[1]+" recover --save-again", "/f.cut-off")
			s.prints("alice ls /; alice cat /f /f.cut-off", "f\nf.cut-off\nnewer\nolder\n")
		})
	}
}

// Alice's version is the older by the clock, but Bob never saw it.
func TestRecoveryKeepsWhatTheOtherSideOfAForkSaved(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --hostile --nodes 1; echo 0 | alice put - /plan; echo 0 | alice put - /old; forkguard dev attack c fork bob
		echo alice | alice put - /plan; echo alice | alice put - /old; echo bob | bob put - /plan; bob rm /old
		forkguard dev attack c --stop; alice resume $(alice resume)`)
	s.exits(0, "bob recover --save-again", "yours is /plan.cut-off", "/old stays")
	s.prints("carol cat /plan /plan.cut-off /old", "alice\nbob\nalice\n")
}

func TestARevokedAdministratorEndsNoAlarm(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice user admin carol yes; carol ls /;" + backUp + "alice revoke carol; bob ls /;" + restore)
	s.exits(1, "mv c/root-key safe; carol resume $(carol resume)", "needs a root key")
	s.exits(4, "bob recover", "no administrator has chosen")
	s.ok("mv safe c/root-key; carol resume $(carol resume)") // not even if she has that too
	s.exits(4, "bob recover", "carol/", "revoke it again")
	s.exits(4, "bob ls /", "ALARM")
	s.ok("alice resume $(alice resume); bob recover; bob mkdir /d")
	s.exits(1, "carol ls /", "revoked")
}

func TestARevocationThatTheAdministratorMissedHoldsRecoveryUp(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1 --users alice,bob,carol,dave; alice user admin carol yes;" + backUp + "alice revoke dave; bob ls /;" + restore)
	s.ok("carol resume $(carol resume)")
	s.exits(4, "bob recover", "dave/", "revoke it again")
	s.exits(4, "carol revoke dave; bob recover", "must resume again")
	s.ok("carol resume $(carol resume); bob recover; bob ls /")
}

// The backup's early history has expired, and a revocation was cut off.
func TestResumingFromABackupThatCannotAllBeAudited(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1 --users alice,bob,carol,dave; alice user admin dave yes; alice retention 1s; echo kept | alice put - /f
		after=$(alice resume | cut -d: -f1)
		until [ $(bob retention | sed -n 's/horizon: //p') -gt $after ]; do alice ls / >/dev/null; sleep 0.1; done
		` + backUp + "alice revoke carol; bob ls /;" + restore)
	// Dave saw nothing that was cut off. He keeps the chosen head from expiring, which takes a second.
	s.ok("forkguard --home c/users/dave retention 1h")
	s.exits(0, "alice resume >head", "WARNING", "not audited")
	s.exits(1, "alice resume $(cat head)", "--accept-unaudited")
	s.exits(4, "bob recover", "the alarm stands")
	s.exits(0, "alice resume --accept-unaudited $(cat head)", "Signed")
	s.prints("bob recover; bob cat /f", "kept\n")
	s.exits(1, "carol ls /", "revoked")
}

func TestResumingKeepsWhatAnotherAdministratorDidMeanwhile(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice user admin carol yes;" + backUp + "alice mkdir /lost;" + restore + "carol group add release bob")
	s.prints("alice resume $(alice resume) >&2; bob group list | grep -c 'release.*bob'", "1\n")
}

func TestListenersFindAForkAndRecover(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --hostile; echo shared | alice put - /f; bob cat /f; carol cat /f
		bob settings on-alarm 'forkguard evidence "$FORKGUARD_EVIDENCE" >'$PWD/proof`)
	listener := s.background("exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.prints(listening+"bob compare $(at alice.log)", "consistent\n")
	s.exits(1, listening+"forkguard dev up fake --nodes 1; forkguard --home fake/users/bob compare $(at alice.log)", "no other enrolled device")
	s.exits(1, "bob compare 127.0.0.1:1", "no device answers")
	s.exits(1, "alice recover", "first stop")

	s.ok("forkguard dev attack c fork bob; echo bob | bob put - /b; echo alice | alice put - /a; carol cat /a")
	s.ok(listening + `bob settings peers $(at alice.log); forkguard --home c/users/bob web --swap-every 100ms >/dev/null & 
		until grep -qs 'signed by' proof && grep -q ALARM alice.log; do sleep 0.05; done; kill $!; wait`)
	listener.Process.Signal(syscall.SIGTERM)
	if listener.Wait(); listener.ProcessState.ExitCode() != 4 {
		t.Errorf("the listener ended with %v", listener.ProcessState)
	}
	s.exits(0, "alice resume >head", "holds all")
	s.prints("alice resume $(cat head); carol cat /a", "alice\n")
	s.exits(4, "bob recover", "the alarm stands") // he is still being shown his branch
	s.prints("forkguard dev attack c --stop >&2; bob recover --save-again | cut -d' ' -f2-; carol cat /b", "write /b\nbob\n")
}

func TestADeviceKeptOnTheOldBranchLearnsItFromANote(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --hostile; bob ls /; forkguard dev attack c fork bob; bob mkdir /b; alice resume $(alice resume); bob ls /")
	s.exits(4, "alice note | bob compare -", "ALARM")
}

func TestAuditNamesWhoSignedAndWhoVouched(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --hostile --users alice,bob,carol,dave; echo x | alice put - /f
		alice mkdir /keys; alice rule set /keys --writers alice,bob --protected; echo 1 | alice put - /keys/k; echo 2 | alice put - /keys/k`)
	s.shows(s.ok("bob audit"), "true: ")
	s.prints("alice settings vouches no; forkguard dev attack c protected-alter alice bob >&2; bob cat /f", "x\n")
	s.exits(4, "alice cat /f")

	named := []string{"fails its replay", "signed by: node", "vouched for by: carol/", "vouched for by: dave/"}
	s.shows(s.exits(4, "bob audit", "ALARM"), named...)
	s.exits(4, "bob cat /f", "ALARM")
	s.shows(s.exits(4, "bob audit --follow"), named...)

	s.ok("cp c/users/bob/state/alarm proof; (bob status || true) | awk '/^file.system/ {print $NF}' >id; forkguard dev down c; rm -r c/users")
	s.shows(s.exits(4, "forkguard evidence --fs $(cat id) proof"), named...)
	s.exits(1, "forkguard evidence --fs $(printf %064d 0) proof", "another file system")
	s.exits(1, "head -c -1 proof | forkguard evidence -", "nothing is proved")
}

func TestAuditFollows(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --hostile; echo 1 | alice put - /f; echo 2 | alice put - /f")
	s.exits(4, `bob audit --follow >out & until grep -qs true: out; do sleep 0.05; done
		bob mkdir /d; forkguard dev attack c stale-file bob; wait $!`, "ALARM")
}

func TestNoNodeHoldsANameOrContents(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c; echo quixotic-contents | alice put - /quixotic-dir/quixotic-name
		yes quixotic-bulk | head -c 3000000 >big || true; bob put big /quixotic-dir/quixotic-big; carol cat /quixotic-dir/quixotic-name
		carol cat /quixotic-missing || true; forkguard dev fault c kill leader; bob mv /quixotic-dir /quixotic-moved; bob audit; forkguard dev down c`)
	s.ok("test -n \"$(find c/nodes -name '*log*' -size +0)\"")
	s.exits(1, "grep -ral quixotic c")
}

func TestRecoveryExposesNothingThatARuleHid(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice mkdir /old; alice rule set /old --readers bob,carol;" + backUp + `
		alice rule set /old --readers bob; alice mkdir /new; alice rule set /new --readers bob
		echo secret | bob put - /old/k; echo secret | bob put - /new/k;` + restore)
	s.exits(1, "alice resume $(alice resume)", "(rule 2) is gone")
	s.exits(0, "alice resume --accept-lost-rules $(alice resume)", "no longer: rule 2")
	s.exits(1, "bob recover --save-again", "write /new/k: its directory had readers of its own")
	s.exits(1, "bob stat /new/k", "no such file")
	s.prints("alice mkdir -p /new; alice rule set /new --readers bob; bob recover --save-again >&2; bob cat /old/k; bob cat /new/k", "secret\nsecret\n")
	s.exits(1, "carol cat /old/k", "not a reader")
	s.exits(1, "carol cat /new/k", "not a reader")
}

func TestSwappingNotesThroughFaultsRaisesNoAlarm(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c")
	const listen = "exec forkguard listen 127.0.0.1:0 --swap-every 20ms --home c/users/"
	s.background(listen + "alice 2>alice.log")
	for _, user := range []string{"bob", "carol"} {
		s.background(listening + listen + user + " --peer $(at alice.log) 2>" + user + ".log")
	}
	s.ok(listening + `at bob.log; at carol.log
		work() { for i in $(seq 10); do echo $i | $1 put - /$1; $1 cat /$1; done; }
		for fault in kill pause cut; do
			work alice & a=$!; work bob & b=$!
			forkguard dev fault c $fault leader; work carol; wait $a; wait $b; forkguard dev fault c heal
		done; alice audit`)
	s.prints("bob compare $(sed -n 's/.*notes at //p' carol.log); cat *.log | grep -ci 'alarm\\|tamper' || true", "consistent\n0\n")
}

func TestOnAlarmIsStartedOnlyByTheCommandThatRaisesTheAlarm(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; bob settings on-alarm 'echo told >>'$PWD/told;" + backUp + "bob mkdir /lost;" + restore)
	for _, command := range []string{"ls /", "ls /", "mkdir /d", "status"} {
		s.exits(4, "bob "+command, "ALARM")
	}
	s.prints("until test -s told; do sleep 0.05; done; cat told", "told\n")
}
