package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestCommandsBesideAMount(t *testing.T) {
	s := newShell(t)
	skip.Slow(t)
	if os.Geteuid() != 0 || syscall.Access("/dev/fuse", syscall.O_RDWR) != nil {
		skip.Loudly(t, "commands beside a mount", "that takes root and /dev/fuse")
	}
	s.ok("forkguard dev up c --nodes 1; mkdir mnt")
	mount := s.background("exec forkguard --home c/users/alice mount mnt")
	t.Cleanup(func() { syscall.Unmount(filepath.Join(s.dir, "mnt"), syscall.MNT_DETACH) })
	s.ok("until mountpoint -q mnt; do sleep 0.05; done")
	s.prints("echo 1 >mnt/a; alice cat /a; echo 2 | alice put - /b; cat mnt/b; alice note | bob compare -", "1\n2\nconsistent\n")
	s.prints("alice put mnt/a /d/c; alice get -r /d mnt/e; bob cat /e/c", "1\n")

	s.ok("alice snapshot add before; echo 3 >mnt/a; mkdir past")
	past := s.background("exec forkguard --home c/users/alice mount --at before past 2>past.log")
	t.Cleanup(func() { syscall.Unmount(filepath.Join(s.dir, "past"), syscall.MNT_DETACH) })
	// It shows as a mount a moment sooner, while it still has a file of its own open there.
	s.prints("until grep -qs 'mounted on' past.log; do sleep 0.05; done; cat past/a mnt/a; umount past", "1\n3\n")
	if err := past.Wait(); err != nil {
		t.Fatal(err)
	}

	s.ok("umount mnt")
	if err := mount.Wait(); err != nil {
		t.Fatal(err)
	}
	s.prints("alice ls /", "a\nb\nd\ne\n")
}

func TestRootsMountIsPrivateUnlessAskedOtherwise(t *testing.T) {
	s := newShell(t)
	skip.Slow(t)
	if os.Geteuid() != 0 || syscall.Access("/dev/fuse", syscall.O_RDWR) != nil {
		skip.Loudly(t, "another user at root's mount", "that takes root and /dev/fuse")
	}
	s.ok("forkguard dev up c --nodes 1; mkdir mnt; chmod 755 . ..; umask 022; echo open | alice put - /f")
	t.Cleanup(func() { syscall.Unmount(filepath.Join(s.dir, "mnt"), syscall.MNT_DETACH) })
	for flag, want := range map[string]string{"": "refused\n", "--allow-other": "open\n"} {
		mount := s.background("exec forkguard --home c/users/alice mount mnt 2>log" + flag + " " + flag)
		s.ok("until grep -qs 'mounted on' log" + flag + "; do sleep 0.05; done")
		s.prints("setpriv --reuid 65534 --regid 65534 --clear-groups cat mnt/f || echo refused; umount mnt", want)
		if err := mount.Wait(); err != nil {
			t.Fatal(err)
		}
	}
}
