package client_test

import (
	"errors"
	"io/fs"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// A client remembers the tags of a directory that it has read in.
func TestEachNameInAKnownDirectoryIsJudgedByItself(t *testing.T) {
	faketime.Test(t, testEachNameInAKnownDirectoryIsJudgedByItself)
}

func testEachNameInAKnownDirectoryIsJudgedByItself(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/dir", none), alice.file("/dir/one", "1"), alice.file("/dir/two", "22"))
	wantSizes := func(u user, sizes map[string]int64) {
		t.Helper()
		for range 2 {
			for path, size := range sizes {
				if info, err := u.Stat(u.ctx, path); err != nil || info.Size != size {
					t.Fatalf("%s has the size %d: %v", path, info.Size, err)
				}
			}
		}
	}
	for _, u := range []user{alice, bob} {
		wantSizes(u, map[string]int64{"/dir/one": 1, "/dir/two": 2, "/dir//two": 2, "/dir/two/": 2})
	}
	for path, want := range map[string]error{"/dir/three": fs.ErrNotExist, "/dir/..": fs.ErrInvalid, "/dir/a\x00": fs.ErrInvalid, "dir/one": fs.ErrInvalid} {
		if _, err := bob.Stat(bob.ctx, path); !errors.Is(err, want) {
			t.Errorf("%q gives %v", path, err)
		}
	}
	alice.makePrivate("/dir", "alice")
	alice.apply(alice.file("/dir/three", "333"))
	wantSizes(alice, map[string]int64{"/dir/one": 1, "/dir/three": 3})
	if _, err := bob.Stat(bob.ctx, "/dir/one"); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("one who is no longer a reader gets %v", err)
	}
}
