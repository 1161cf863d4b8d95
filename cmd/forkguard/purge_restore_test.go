package main

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/openbug"
)

const purgeAndRestore = `forkguard dev up c --nodes 1; echo secret | bob put - /leak
	alice snapshot add kept; bob rm /leak;` + backUp + "alice purge --yes /leak;" + restore

func TestAResumeSaysThatAPurgeMustBeRepeated(t *testing.T) {
	s := newShell(t)
	s.ok(purgeAndRestore)
	s.exits(0, "alice resume $(alice resume)", "Recovered", "forkguard purge PATH")
	s.exits(1, "alice purge --yes /leak; alice cat --at kept /leak", "has purged")
}

func TestARestoreFromABackupUndoesNoPurge(t *testing.T) {
	openbug.Expect(t)
	s := newShell(t)
	s.ok(purgeAndRestore)
	s.ok("alice resume $(alice resume)")
	if strings.Contains(s.ok("alice cat --at kept /leak || true"), "secret") {
		openbug.Shown(t, "the purged version can be read again")
	}
}

func TestCommandsGoOnPastAHiddenSymlink(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir tree; echo x >tree/code; ln -s code tree/keys; alice put -r tree /app
		alice snapshot add old; alice rm /app/keys; alice mkdir /app/keys; alice rule set /app/keys --writers alice --protected`)
	s.exits(1, "bob ls --at old /app >names", "before the directory was protected")
	s.exits(1, "bob get -r --at old /app got", "before the directory was protected")
	s.prints("cat names; ls got", "code\ncode\n")
}
