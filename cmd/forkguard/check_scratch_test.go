package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestACheckOfASnapshotFindsNoFaultWithAFreedScratchFile(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; alice mkdir /tmp; alice rule set /tmp --writers everyone --scratch
		echo kept | alice put - /kept; echo gone | alice put - /tmp/gone; alice snapshot add old; alice rm /tmp/gone; alice retention 1s`)
	s.ok(`while alice check --at old >out && grep -q '2 files' out; do sleep 0.2; done`)
	s.prints(`alice check --at old >out; head -1 out`, "scratch, and so not kept: 1 file\n")
}
