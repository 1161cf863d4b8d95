package main

import (
	"os/exec"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

const newcomer = `dave() { forkguard --home dave "$@"; }; phone() { forkguard --home phone "$@"; }
heard() { grep -o '[0-9a-f-]\{39\}' "$@"; } # the fingerprints in what join said
`

func TestJoinAndRevoke(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo old | alice put - /f; bob invite >invitation")
	s.exits(1, newcomer+"dave join --user dave $(head -c 80 invitation)", "altered or cut short")
	s.exits(1, newcomer+"dave join --user 'da ve' $(cat invitation)", "cannot name a user")
	s.ok(newcomer + "test ! -e dave; dave join --user dave --device pc $(cat invitation) >request 2>said; heard said >prints; dave join $(cat invitation) | cmp - request")
	s.prints("stat -c %a dave dave/key", "700\n600\n")
	s.exits(1, newcomer+"dave ls /", "enrol")
	s.exits(1, "bob approve --fingerprints prints $(cat request)", "only an administrator")
	s.prints(newcomer+"alice approve --fingerprint $(cat prints) $(cat request) >/dev/null; alice approve --fingerprints prints - <request >/dev/null; dave cat /f", "old\n")

	s.ok(newcomer + "phone init --user dave --device phone; phone join $(cat invitation) >request 2>said; heard said >prints")
	s.exits(1, "alice approve --fingerprints prints request", "--add-device")
	s.ok(newcomer + "alice approve --fingerprints prints --add-device request; echo mine | phone put - /g; alice revoke dave/phone")
	s.exits(1, newcomer+"echo stolen | phone put - /g", "enrol")
	s.prints(newcomer+"echo new | bob put - /f; dave cat /f; dave cat /g", "new\nmine\n")
	s.prints("bob user list | awk '/^dave/ {print $2, $4}'", "pc -\nphone revoked\n")
}

func TestAForgedInvitationEndsAtApproval(t *testing.T) {
	s := newShell(t)
	s.ok(newcomer + `forkguard dev up c --nodes 1; forkguard dev up fake --nodes 1
		dave join --user dave $(forkguard --home fake/users/alice invite) >request 2>said; heard said >prints`)
	s.exits(1, "alice approve --fingerprints prints request", "forged")
	s.exits(1, "bob join $(forkguard --home fake/users/alice invite)", "belongs to")
	s.prints("bob user list | wc -l", "4\n")
}

func TestUsersFromAFileGroupsAndRules(t *testing.T) {
	s := newShell(t)
	s.ok(newcomer + `forkguard dev up c --nodes 1; invitation=$(alice invite)
		for i in $(seq 20); do forkguard --home u$i join --user u$i $invitation >>team$((i % 2)); done 2>said; heard said >prints`)
	s.exits(1, "(cat team0 team1; head -c 90 team0) | alice approve --fingerprints prints -", "line 21")
	s.exits(1, "(cat team0; cut -c5- team1) | alice approve --fingerprints prints -", "line 11", "lost its start")
	s.prints("for team in team0 team1; do alice approve --fingerprints prints --group $team $team; done | wc -l", "20\n")
	s.prints("alice group add team0 bob; bob group list | grep -c 'team0.*bob,u2,u4'", "1\n")

	s.exits(2, "alice rule set /keys --protected", "--writers")
	s.ok("alice mkdir /keys; alice rule set /keys --readers @team0 --protected; echo secret | bob put - /keys/k")
	s.prints("forkguard --home u2 cat /keys/k", "secret\n")
	s.exits(1, "forkguard --home u1 cat /keys/k", "not a reader")
	s.exits(1, "alice rm -r /keys", "rule")
	s.prints("alice rule set /keys --writers alice; carol rule list | tail -1 | tr -s ' '", "/keys alice @team0 yes\n")
	s.exits(1, "bob rm /keys/k", "permission denied")
	s.exits(1, "alice group remove team0 bob; bob ls /keys", "not a reader")
	s.exits(1, "alice rule remove /keys", "not empty")
	s.ok("alice rm /keys/k; alice rule remove /keys; bob rm /keys")

	s.exits(1, "alice user admin alice no", "last administrator")
	s.exits(2, "alice user admin bob maybe")
	s.prints("alice user admin bob yes; bob user admin alice no --appointees keep; bob user vouch u1 no; bob vouchers 3; carol vouchers", "3\n")
	s.exits(1, "bob node remove 0", "last node")
	s.prints("bob node add $(forkguard node init n --addr 127.0.0.1:1); bob node remove 1; bob node list | awk '{print $2}'", "1\nSTATE\nactive\nremoved\n")
}

func TestPassphrase(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; FORKGUARD_NEW_PASSPHRASE=sesame bob passphrase; cp c/users/bob/key locked")
	s.exits(1, "FORKGUARD_PASSPHRASE=barley bob ls /", "wrong passphrase")
	s.exits(1, "FORKGUARD_PASSPHRASE=barley bob passphrase --remove", "wrong passphrase")
	s.ok("cmp c/users/bob/key locked; FORKGUARD_PASSPHRASE=sesame bob mkdir /d; FORKGUARD_PASSPHRASE=sesame bob passphrase --remove; bob ls /d")
	s.exits(1, "echo junk >c/users/bob/key; bob ls /", "damaged")
}

func TestAGroupThatVouches(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice group add staff alice bob")
	s.exits(1, "alice vouchers --group nobody", "nobody")
	s.prints("alice vouchers --group staff; carol vouchers", "2 of group staff\n")
	s.prints("echo new | carol put - /f; alice cat /f; bob cat /f; carol user list | grep -c no-vouch", "new\nnew\n1\n")
	s.prints("alice vouchers --group everyone; carol vouchers", "2\n")
}

// withRequests has Dave's request, and the fingerprint that he would read out.
func withRequests(t *testing.T) shell {
	s := newShell(t)
	s.ok(newcomer + `forkguard dev up c --nodes 1; alice invite >invitation; alice group add release alice
		FORKGUARD_NEW_PASSPHRASE=sesame dave join --passphrase --user dave $(cat invitation) >request 2>said; heard said >print
		forkguard --home eve join --user eve $(cat invitation) >smuggled`)
	return s
}

func TestNothingIsGrantedBeyondWhatTheAdministratorConfirms(t *testing.T) {
	s := withRequests(t)
	s.exits(1, "alice approve request", "not confirmed")
	s.exits(1, "alice approve --fingerprint $(cat print) smuggled", "eve/", "not confirmed")
	s.exits(1, `alice approve --fingerprint $(cat print) "$(cat request smuggled)"`, "eve/", "not confirmed")
	s.exits(1, `alice approve --fingerprint $(cat print) "$(cat request) release"`, "--group")
	s.prints("alice user list | wc -l", "4\n")
	s.prints("alice approve --fingerprint $(cat print) request >/dev/null; alice user list | grep -c $(cat print)", "1\n")
}

func TestApproveAsksAtATerminal(t *testing.T) {
	if _, err := exec.LookPath("script"); err != nil {
		skip.Loudly(t, "approving at a terminal", "that takes the program script")
	}
	s := withRequests(t)
	// Another process holds the home, and so does the work.
	s.background("exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.ok("until test -S c/users/alice/socket; do sleep 0.05; done")
	const approve = " | script -qec 'forkguard --home c/users/alice approve request' /dev/null >screen"
	s.exits(1, "echo n"+approve)
	s.prints("grep -c \"fingerprint is $(cat print)\" screen; alice user list | wc -l", "1\n4\n")
	s.prints("echo y"+approve+"; alice user list | wc -l", "5\n")
}

func TestRevokeFailsUntilItIsToldWhatBecomesOfAppointees(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice user admin bob yes; bob user admin carol yes")
	s.exits(2, "alice revoke bob --appointees maybe")
	s.exits(1, "alice user admin bob no", "administrator carol", "--appointees")
	s.exits(1, "alice revoke bob", "administrator carol", "--appointees")
	s.ok("alice revoke bob --appointees keep; carol vouchers 1; alice revoke bob --appointees revoke")
	s.exits(1, "carol vouchers 2", "only an administrator")
}
