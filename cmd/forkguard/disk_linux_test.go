package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// smallDisk mounts a disk of 100 MB as the folder name.
func (s shell) smallDisk(name string) {
	dir := filepath.Join(s.dir, name)
	os.MkdirAll(dir, 0o700)
	if err := syscall.Mount("small", dir, "tmpfs", 0, "size=100m"); err != nil {
		skip.Loudly(s, "full disks", "that takes the right to mount")
	}
	s.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
}

func TestFullDiskOfAClient(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("c/users")
	s.ok("forkguard dev up c --nodes 1; echo kept | alice put - /f; ! cat /dev/zero >c/users/fill")
	s.exits(1, "head -c 60000 /dev/urandom | alice put - /f", "no space left on device")
	s.prints("rm c/users/fill; alice cat /f; echo more | alice put - /g; bob cat /g", "kept\nmore\n")
}

func TestAnAlarmSurvivesAFullDisk(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("small")
	s.ok(`forkguard dev up c --hostile; mv c/users/bob small; ln -s $PWD/small/bob c/users/bob
		echo old | alice put - /f; bob ls /; forkguard dev attack c fork alice bob
		echo new | alice put - /f; bob mkdir /d; alice note >note; ! cat /dev/zero >small/fill`)
	s.exits(4, "bob compare note", "ALARM")
	s.exits(4, "bob status", "ALARM")
	s.ok("rm small/fill")
	s.exits(4, "bob cat /f", "ALARM")
	s.shows(s.exits(4, "forkguard evidence small/bob/state/alarm"), "signed by: node")
}

// The listener holds the home, as a mount does, and runs the other commands on its client.
func TestALongRunningClientResumesWhenThereIsRoom(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("small")
	s.ok("forkguard dev up c --nodes 1; mv c/users/bob small; ln -s $PWD/small/bob c/users/bob; head -c 60000 /dev/urandom >data")
	s.background("exec forkguard --home c/users/bob listen 127.0.0.1:0 2>bob.log")
	s.ok(listening + "at bob.log; echo kept | bob put - /f")
	for range 3 {
		s.ok("! cat /dev/zero >small/fill")
		s.exits(1, "bob put data /g", "no space left on device")
		s.prints("rm small/fill; bob cat /f; echo more | bob put - /g; alice cat /g", "kept\nmore\n")
	}
	s.prints("bob note | alice compare -", "consistent\n")
}

func TestFullDiskOfAServer(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("c/nodes/0/data")
	s.ok("forkguard dev up c --nodes 1; echo kept | alice put - /f")
	s.exits(1, "alice put <(head -c 200000000 /dev/urandom) /big", "full")
	s.prints("bob cat /f", "kept\n")

	// Something else takes the reserve too, for longer than a checkpoint can wait.
	s.ok(`! cat /dev/zero >c/nodes/0/data/fill
		for i in 1 2 3; do head -c 60000 /dev/urandom | alice --timeout 1s put - /lost || sleep 1; done`)
	s.prints("(bob cluster status || true) | grep -c 'node 0: its disk is full'", "1\n")
	s.prints("rm c/nodes/0/data/fill; bob cat /f; alice cat /f; alice note | bob compare -", "kept\nkept\nconsistent\n")
}

// jam fills the disks of some nodes again and again, at any moment of their
// writing, while two users save. It leaves a line in "saved" for each success.
const jam = `saves() { for ((i = 0; ; i++)); do
		test ! -e stop || return 0
		head -c $((RANDOM % 20000 + 1)) /dev/urandom >$1$i
		if $1 --timeout 1s put $1$i /$1$i 2>/dev/null; then echo $1$i >>saved; else test $? != 4; fi
	done; }
	saves alice & a=$!; saves bob & b=$!
	for spare in 2M 1500K 1100K 0; do
		for d in c/nodes/*/data; do cat /dev/zero >$d/fill 2>/dev/null || truncate -s -$spare $d/fill; done
		sleep 2.5; rm c/nodes/*/data/fill; sleep 0.3
	done
	touch stop; wait $a; wait $b`

func TestDisksThatFillAgainAndAgain(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	for _, n := range "012" {
		s.smallDisk("c/nodes/" + string(n) + "/data")
	}
	s.ok("forkguard dev up c; cat c/nodes/*/pid >pids; " + jam)
	s.ok("kill -0 $(cat pids); echo more | alice put - /more")
	// With no restart they take up checkpoints again, which a backup needs.
	s.ok("forkguard node backup --genesis c/genesis c/nodes/0 backup")
	s.ok("kill -9 $(cat pids); forkguard dev up c; carol get -r / all; for f in $(cat saved); do cmp $f all/$f; done")
	s.prints("alice note | bob compare -", "consistent\n")
}

func TestBackupToAFullDisk(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("backup")
	const backup = "forkguard node backup --genesis c/genesis c/nodes/0 backup"
	s.ok("forkguard dev up c --nodes 1; mkdir many; touch many/{1..3000}; alice put -r many /many")
	s.ok("cat /dev/zero >backup/fill || truncate -s -100K backup/fill")
	s.exits(1, backup, "no space left on device")
	s.ok("rm backup/fill; " + backup)
}
