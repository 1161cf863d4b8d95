package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

const purgeAndRestore = `forkguard dev up c --nodes 1; echo secret | bob put - /leak
	alice snapshot add kept; bob rm /leak;` + backUp + "alice purge --yes /leak;" + restore

func TestAResumeSaysThatAPurgeMustBeRepeated(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(purgeAndRestore)
	s.exits(0, "alice resume --drop-purges $(alice resume)", "Recovered", "forkguard purge PATH")
	s.prints("alice cat --at kept /leak", "secret\n")
	s.exits(1, "alice purge --yes /leak; alice cat --at kept /leak", "has purged")
}

func TestARestoreFromABackupUndoesNoPurge(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(purgeAndRestore)
	s.exits(1, "alice resume $(alice resume)", "--repeat-purges", "--drop-purges")
	s.exits(4, "alice cat --at kept /leak")
	s.ok("alice resume --repeat-purges $(alice resume); bob recover")
	for _, user := range []string{"alice", "bob", "carol"} {
		s.exits(1, user+" cat --at kept /leak", "has purged")
	}
}

func TestRepeatingAPurgeSparesAndNamesAPresentFile(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo secret | bob put - /leak; head -c 3M /dev/urandom | bob put - /large; alice snapshot add kept
		echo another | bob put - /leak;` + backUp + "bob rm /leak; alice purge --yes /leak;" + restore)
	s.exits(1, "alice resume --repeat-purges $(alice resume)", "Recovered", "remove and purge /leak")
	s.exits(1, "alice cat --at kept /leak", "has purged")
	s.prints("alice cat /leak", "another\n")
	s.ok("alice rm /leak; alice purge --yes /leak")
}

func TestCommandsGoOnPastAHiddenSymlink(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir tree; echo x >tree/code; ln -s code tree/keys; alice put -r tree /app
		alice snapshot add old; alice rm /app/keys; alice mkdir /app/keys; alice rule set /app/keys --writers alice --protected`)
	s.exits(1, "bob ls --at old /app >names", "before the directory was protected")
	s.exits(1, "bob get -r --at old /app got", "before the directory was protected")
	s.prints("cat names; ls got", "code\ncode\n")
}
