package main

import "testing"

func TestARestoreFromABackupUndoesNoPurge(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo secret | bob put - /old; echo secret | bob put - /present
		alice snapshot add kept; bob rm /old;` + backUp + `
		bob rm /present; alice purge --yes /old; alice purge --yes /present; bob ls /;` + restore)
	s.exits(0, "alice resume $(alice resume)", "Recovered", "purge them anew", "/present")
	s.exits(0, "bob recover", "Recovered")
	s.exits(1, "bob cat --at kept /old", "purged")
	s.prints("bob cat /present", "secret\n")
}

func TestCommandsGoOnPastAHiddenSymlink(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir tree; echo x >tree/code; ln -s code tree/keys; alice put -r tree /app
		alice snapshot add old; alice rm /app/keys; alice mkdir /app/keys; alice rule set /app/keys --writers alice --protected`)
	s.exits(1, "bob ls --at old /app >names", "before the directory was protected")
	s.exits(1, "bob get -r --at old /app got", "before the directory was protected")
	s.prints("cat names; ls got", "code\ncode\n")
}
