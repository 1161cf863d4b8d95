package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestAFirstImportIsMadePrivateAfterwards(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir -p files/keys files/old; echo secret | tee files/keys/k >files/old/k; echo open >files/f
		alice put -r files /; alice snapshot add first`)
	s.exits(1, "bob rule set /keys --readers bob", "only an administrator")
	s.exits(1, "alice rule set /keys --readers alice --protected", "not empty")
	s.prints("alice rule set /keys --readers alice,bob 2>&1 | tail -1", "and so by: carol. Replace any secret that they must not have.\n")
	s.prints("alice rule set /keys --readers alice,bob 2>&1; bob cat /keys/k; carol cat --at first /keys/k", "secret\nsecret\n")
	s.ok("alice rm /old/k; alice rule set /old --readers alice 2>&1 | grep 'bob, carol'; alice rekey --hide-past /old 2>&1 | grep 'bob, carol'")
	s.exits(1, "alice rekey --hide-past /", "no readers of its own")

	s.ok(newcomer + "dave join --user dave $(alice invite) >request 2>said; heard said >prints; alice approve --fingerprints prints request")
	s.prints(newcomer+"dave cat /f; dave log /f | wc -l", "open\n1\n")
	s.prints(newcomer+"dave diff --from first / | cut -c1", "?\n")
	for _, past := range []string{"cat --at first /keys/k", "ls --at first /old", "get -r --at first / got", "restore --at first /keys"} {
		s.exits(1, newcomer+"dave "+past, "before a directory was made private")
	}
}

func TestTheDocumentedStepsOfAFirstImportExposeNothing(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir -p files/keys/old; echo secret >files/keys/old/k; echo open >files/f
		alice group add release; alice mkdir -p /keys; alice rule set /keys --readers @release --writers @release,alice --protected
		alice put -r files /; alice get -r / again; diff -r --no-dereference files again; alice snapshot add first`)
	s.prints("bob cat --at first /f", "open\n")
	s.exits(1, "bob cat --at first /keys/old/k", "not a reader")
}
