package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestAHomeHoldsNoNamesOrContentsInTheClear(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; word=xyzzy-plugh
		mkdir -p src/$word; echo $word >src/$word/$word; ln -s $word src/link; seq -f "$word %g" 100000 >src/big
		alice put -r src /tree; bob get -r /tree out; alice mv /tree/$word /tree/$word.old`)
	s.ok("test -s c/users/alice/grants -a -s c/users/alice/state/journal -a -s c/users/alice/state/uploads; ls c/users/bob/cache/*")
	s.prints("grep -rl xyzzy-plugh c/users out/big", "out/big\n")
}
