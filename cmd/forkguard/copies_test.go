package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestCopiedHomesAndNotesWithNoServer(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1 --hostile; echo old | alice put - /f; bob cat /f; carol cat /f
		cp -a c/users/bob twin; mv c/users/carol old; cp -a old c/users/carol
		forkguard dev attack c fork bob; echo new | alice put - /f; bob cat /f; bob note >bob.note; forkguard dev attack c --stop
		for i in 1 2 3; do forkguard --home twin cat /f; done; forkguard --home twin note >twin.note
		carol cat /f; carol note >carol.note; alice cat /f; alice note >alice.note; forkguard dev down c`)
	s.exits(4, "bob compare alice.note")
	s.prints("alice compare carol.note; alice compare twin.note; carol compare alice.note", "consistent\nconsistent\nconsistent\n")
	s.exits(5, "cp -a c/users/alice forgetful; rm forgetful/state/trail; forkguard --home forgetful compare bob.note", "copied")
	s.exits(4, "alice compare bob.note")
}
