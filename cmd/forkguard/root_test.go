package main

import (
	"os/exec"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// foundOne makes a file system whose node never runs, with its administrator's home in "h".
const foundOne = "forkguard --home h found --user ada $(forkguard node init n --addr 127.0.0.1:1)"

func TestFoundingSaysWhereTheRootKeysAre(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.exits(1, foundOne+" --root-key h/root", "is in the home")
	s.exits(0, "FORKGUARD_ROOT_PASSPHRASE=sesame "+foundOne, "h.root-key", "h.recovery-key", "MOVE IT")
	s.prints("head -qn 1 h.root-key h.recovery-key; stat -c %a h.root-key h.recovery-key", "forkguard-root-key-1:age\nforkguard-root-key-1:age\n600\n600\n")
	s.prints("basename $(forkguard --home h root remember)", "h.root-key\n")
}

func TestAtATerminalTheRootKeyGetsAPassphraseAndTheRecoveryKeyNoFile(t *testing.T) {
	skip.Slow(t)
	if _, err := exec.LookPath("script"); err != nil {
		t.Skip("there is no script program to make a terminal with")
	}
	s := newShell(t)
	s.ok(`answer() { until grep -qs "$1" screen; do sleep 0.05; done; echo sesame; }
		{ answer 'new root key'; answer 'Once more'; until grep -qs Copy screen; do sleep 0.05; done; } | script -qefc '` + foundOne + `' screen`)
	s.prints("ls -d h.*; head -n 1 h.root-key", "h.root-key\nforkguard-root-key-1:age\n")
	shown := s.ok("(umask 077; cp screen paper); forkguard root new paper")
	if !strings.HasPrefix(shown, "forkguard-root-public-1:") || shown == s.ok("FORKGUARD_ROOT_PASSPHRASE=sesame forkguard root new h.root-key") {
		t.Errorf("the key on the screen is %q", shown)
	}
}

func TestARequestGoesToARootKeyThatIsElsewhere(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkdir vault; mv c/root-key vault")
	s.exits(1, "alice user admin bob yes >request", "needs a root key", "root-key", `NEW  device "bob/dev"`)
	s.exits(1, "forkguard root sign --root-key vault/root-key request", `NEW  device "bob/dev"`, "nothing was signed")
	s.exits(1, "forkguard root sign --yes request", "--root-key")
	s.exits(1, "alice user admin bob yes --signed request", "needs a root key")
	s.ok(`fold -w 60 request | sed 's/^/> /; s/$/\r/' | FORKGUARD_ROOT_KEY=vault/root-key forkguard root sign --yes - >signed`)
	s.exits(1, "alice user admin carol yes --signed signed", "for another step")
	s.prints("alice user list | grep -c admin", "1\n")
	s.prints("alice user admin bob yes --signed signed; bob group add g; alice user list | grep -c admin", "2\n")
	s.ok("alice root remember vault/root-key; alice user admin carol yes")
}

func TestAddingAndReplacingRootKeys(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo 1 | bob put - /f")
	s.exits(1, "alice root add usb c/users/alice/usb", "is in the home")
	s.exits(1, "alice root remove recovery", "add another first")
	s.ok("alice root add usb usb-key; alice root add usb usb-key; alice root add far $(forkguard root new far-key)")
	s.exits(1, "alice root add usb other-key", "another key has that name")
	s.ok("alice root replace root new-key --root-key far-key")
	s.exits(1, "alice user admin bob yes --root-key c/root-key", "needs a root key")
	s.prints("alice user admin bob yes; carol root list | cut -d' ' -f1", "NAME\nroot\nrecovery\nusb\nfar\n1\n")
	s.prints("echo 2 | carol put - /g; bob cat /f /g; bob note | carol compare -", "1\n2\nconsistent\n")
}

// The process that holds the home never sees the root key or its passphrase.
func TestAGuestSignsForItsHost(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; FORKGUARD_ROOT_PASSPHRASE=sesame alice root replace root locked --root-key c/recovery-key
		forkguard --home phone join --user alice --device phone $(alice invite) >request 2>said`)
	s.background("exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.ok(listening + "at alice.log")
	approve := "alice approve --add-device --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' said) - <request"
	s.exits(1, "FORKGUARD_ROOT_PASSPHRASE=barley "+approve, "wrong passphrase")
	s.exits(1, "mv locked away; "+approve, "needs a root key", `NEW  device "alice/phone"`)
	s.shows(s.ok("FORKGUARD_ROOT_KEY=away FORKGUARD_ROOT_PASSPHRASE=sesame "+approve), "alice/phone")
	s.ok("forkguard --home phone group add g")
}

func TestANewHomeTakesOverWithTheRecoveryKey(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; alice mkdir /keys; alice rule set /keys --readers alice; echo secret | alice put - /keys/k
		bob ls /; mv c/users/alice stolen; forkguard join --user alice --device new $(bob invite)`)
	s.exits(1, "forkguard root claim", "needs a root key")
	s.ok("forkguard root claim --alone --root-key c/recovery-key")
	s.exits(1, "forkguard --home stolen revoke alice/new", "only an administrator")
	s.exits(1, "forkguard revoke alice/dev", "device bob/dev (change 1)", "--stolen-since")
	s.prints("forkguard revoke alice/dev --stolen-since 2; forkguard cat /keys/k; bob mkdir /d", "secret\n")
}
