package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// So deep in the tree, a few hundred changes are too much for one update.
func TestCommandsSplitWhatIsTooMuchForOneUpdate(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1
		deep=$(printf '/d%.0s' $(seq 240)); echo $deep >deep
		mkdir -p tree$deep; (cd tree$deep; touch $(seq 600))
		alice put -r tree /t`)
	s.prints("bob ls /t$(cat deep) | wc -l", "600\n")
	s.prints("alice rm $(seq -f /t$(cat deep)/%g 500); bob ls /t$(cat deep) | wc -l", "100\n")
	s.prints("alice rm -r /t; bob ls / | wc -l", "0\n")
}
