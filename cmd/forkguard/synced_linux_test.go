package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestSyncingOntoAFullDisk(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("small")
	s.ok(`forkguard dev up c --nodes 1; mkdir a; echo old >a/f; echo old >a/g; alice sync a /team; bob sync small/b /team
		head -c 3M /dev/urandom >a/f; alice sync a /team; echo edit >small/b/g; head -c 1M /dev/zero >small/room; ! cat /dev/zero >small/fill`)
	s.exits(1, "bob sync small/b /team", "no space left")
	s.exits(1, "rm small/room; bob sync small/b /team", "small/b/f: no space left")
	s.prints("cat small/b/f; alice cat /team/g; ls small/b/.forkguard-sync/work", "old\nedit\n")
	s.prints("rm small/fill; bob sync -v small/b /team; cmp a/f small/b/f", "local replace    f\n")
}

func TestASyncKeepsOutOfOtherDisks(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkdir -p a/sub; echo kept >a/sub/f; alice sync a /team")
	s.smallDisk("a/sub")
	s.exits(1, "alice sync a /team", "another disk")
	s.prints("alice cat /team/sub/f", "kept\n")
}

func TestSyncingOntoAStick(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.oddDisk(&oddDisk{isStick: true})
	s.ok("forkguard dev up c --nodes 1; mkdir -p a/sub; echo lower >a/makefile; echo run >a/sub/tool; chmod 755 a/sub/tool; alice sync a /team; bob sync odd/b /team")
	s.ok("echo upper >a/Makefile; mkdir a/SUB; echo other >a/SUB/tool; ln -s sub a/link; alice sync a /team")
	for range 2 {
		s.exits(1, "bob sync odd/b /team", "Makefile: this disk cannot tell its name", "SUB: this disk cannot tell", "left out 3")
	}
	s.prints("alice sync -v a /team; cat real/b/makefile real/b/sub/tool", "lower\nrun\n")

	s.ok("rm -r a/Makefile a/SUB a/link; echo newer >a/makefile; alice sync a /team; echo edit >>odd/b/sub/tool; bob sync odd/b /team")
	s.prints("alice sync -v a /team; stat -c %a a/sub/tool; cat real/b/makefile", "local replace    sub/tool\n755\nnewer\n")
}
