package main

import (
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestLogDiffAndRestore(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo one | alice put - /d/f; echo two | bob put - /d/f
		alice snapshot add before; echo three | carol put - /d/f; echo new | bob put - /d/g`)
	s.prints(`bob log /d/f | awk '{print $4, $5, $6}'`, "carol write 6\nbob write 4\nalice write 4\n")
	s.prints(`bob cat --at $(bob log /d/f | awk 'END {print $1}') /d/f; bob cat --at before /d/f; bob ls --at before /d`, "one\ntwo\nf\n")
	s.prints(`bob get -r --at before /d old; cat old/*; bob stat --at before /d/f | grep -c bob`, "two\n1\n")
	s.prints(`carol diff --from before; carol snapshot list | awk '{print $4}'`, "M /d/f\n+ /d/g\nbefore\n")
	s.prints(`carol restore --at before /d; carol diff --from before; alice cat /d/f`, "two\n")
	s.prints(`bob restore --version $(bob log /d/g | awk 'END {print $NF}') /d/g; alice cat /d/g; bob log -n 2 /d/g | awk '{print $4, $5}'`,
		"new\nbob write\ncarol remove\n")
	s.exits(1, "bob log /never", "no such file")
	s.exits(1, "bob cat --at nothing /d/f", "no snapshot")
	s.exits(2, "bob restore /d/f")
}

func TestLogNamesWhatItDidNotProve(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo brief | alice put - /f; alice rm /f")
	bob := fixture.Must(client.Open(t.Context(), client.Options{Home: s.dir + "/c/users/bob"}))
	// Each read makes an epoch. A Stat would name one from some way back.
	for epoch := uint64(0); epoch < 4200; {
		var err error
		if _, _, epoch, err = bob.Lookup(t.Context(), "/"); err != nil {
			t.Fatal(err)
		}
	}
	bob.Close(t.Context())
	var made, removed int
	fmt.Sscan(s.ok("echo new | alice put - /f; echo new | alice put - /g; alice log /f | cut -d' ' -f1"), &made, &removed)
	s.exits(0, "alice log /f", fmt.Sprintf("not proved: that no file came and went here in epochs %d to %d;", removed+1, made-1))
	fmt.Sscan(s.ok("alice log -n 1 /g | cut -d' ' -f1"), &made)
	s.exits(0, "alice log /g", fmt.Sprintf("epochs 2 to %d;", made-1))
	s.exits(1, "alice log /never", fmt.Sprintf("epochs 2 to %d", made/100), "no such file")
	s.prints("alice log --exhaustive /f 2>&1 | wc -l; alice log -n 1 /g 2>&1 | wc -l", "3\n1\n")
}

func TestBackupAndRestore(t *testing.T) {
	s := newShell(t)
	const backup = "forkguard node backup --genesis c/genesis c/nodes/1 backup"
	s.ok(`forkguard dev up c --nodes 4; head -c 9M /dev/urandom >big; alice put big /big; echo one | alice put - /f
		alice snapshot add first; ` + backup + `; echo two | bob put - /f`)
	s.prints(backup+" | grep blocks", "blocks copied: 1\n")
	s.exits(1, "forkguard node restore --genesis c/genesis c/nodes/0 backup", "not empty")
	s.ok(`echo three | carol put - /f; forkguard dev down c; rm -r c/nodes/*/data
		for n in 0 1 2 3; do forkguard node restore --genesis c/genesis c/nodes/$n backup; done; forkguard dev up c`)
	s.prints("alice cat /f; alice cat --at first /f; bob log /f | wc -l; echo four | bob put - /f", "two\none\n2\n")
	s.exits(4, "carol cat /f", "ALARM")
	s.prints("alice resume $(alice resume); carol recover | grep -c /f; carol cat /f", "1\nfour\n")

	// The new log holds nothing from before the restore, so this takes a snapshot.
	s.ok("forkguard dev fault c wipe 0; forkguard dev fault c heal; forkguard dev up c; forkguard dev fault c kill 1")
	s.prints("alice check | cut -d: -f2; bob cat /big | cmp - big; alice cat /f", " 2 files and 9437189 bytes are good, 0 bad\nfour\n")
}

func TestBackupThroughTheAdversary(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --hostile; echo one | alice put - /f")
	s.prints("forkguard node backup --genesis c/genesis c/nodes/1 backup | grep blocks", "blocks copied: 1\n")
}

func TestCheckNamesDamagedFiles(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; head -c 3M /dev/urandom >big; alice put big /d/big; echo fine | alice put - /d/small
		alice cat /d/big >/dev/null; alice check; forkguard dev down c
		printf spoilt | dd of=$(ls -S c/nodes/0/data/blocks/*.pack1 | head -1) bs=1 seek=2000000 conv=notrunc; forkguard dev up c`)
	if out := s.exits(4, "alice check", "no good copy"); !strings.HasPrefix(out, "bad: /d/big: ") || !strings.Contains(out, "1 file and 5 bytes are good, 1 bad") {
		t.Fatalf("it printed %q", out)
	}
}

func TestAWithheldBlockIsTamperingOnlyOnceAllNodesSaySo(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c; head -c 1M /dev/urandom | alice put - /big; forkguard dev down c
		rm c/nodes/*/data/blocks/*.pack1; forkguard dev up c; forkguard dev fault c pause 2`)
	s.exits(3, "bob --timeout 4s cat /big")
	s.ok("forkguard dev fault c heal")
	s.exits(4, "bob --timeout 1h cat /big", "TAMPERING", "no server has the block")
	s.prints("echo fine | bob put - /f; bob cat /f; bob status >/dev/null", "fine\n")
}

func TestRetention(t *testing.T) {
	s := newShell(t)
	s.prints("forkguard dev up c --nodes 1 >/dev/null; echo one | alice put - /f; bob retention", "period:  30d\nhorizon: 1\n")
	s.exits(1, "bob retention 1s", "only an administrator")
	s.exits(2, "alice retention soon", "no period")
	s.ok(`alice retention 1s; echo two | alice put - /f
		until bob log /f 2>/dev/null | awk '{print $5}' | paste -s | grep -qx earlier; do alice ls /; sleep 0.2; done`)
	s.exits(0, "bob log /f", "has expired")
	s.exits(1, "bob cat --at 3 /f", "expired")
	s.prints("carol audit 2>&1 | grep -c expired", "1\n")
}
