//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAMountsOwnChangeIsNoLostRace(t *testing.T) {
	cluster := startCluster(t)
	a, soFar := mountCounted(t, cluster, "alice", mount.Options{})
	b := mountAs(t, cluster, "bob", mount.Options{})
	for name, change := range map[string]func(at string) (string, error){
		"/chmod":  func(at string) (string, error) { return at, os.Chmod(a+at, 0o600) },
		"/rename": func(at string) (string, error) { return at + "d", os.Rename(a+at, a+at+"d") },
		"/link":   func(at string) (string, error) { return at + "ed", os.Link(a+at, a+at+"ed") },
	} {
		f := open(t, a+name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		now, err := change(name)
		check(t, err)
		before := soFar()
		_, err = f.WriteString("text")
		check(t, errors.Join(err, f.Close()))
		if updates := soFar().updates - before.updates; updates != 1 {
			t.Errorf("%s took %d updates to save", name, updates)
		}
		wantFile(t, b+now, "text")
	}
}

func TestAMountsOwnChangeHidesNoAppendOfAnother(t *testing.T) {
	cluster := startCluster(t)
	a := mountAs(t, cluster, "alice", mount.Options{})
	write(t, a+"/log", "1")
	f := open(t, a+"/log", os.O_RDWR|os.O_APPEND)
	_, err := cluster.Client("bob").WriteFile(t.Context(), "/log", []byte("12"))
	check(t, errors.Join(err, f.Chmod(0o600)))
	_, err = f.WriteString("3")
	check(t, errors.Join(err, f.Close()))
	wantFile(t, a+"/log", "123")
}

// A lease takes a moment to come, and can lapse on a busy machine. So one round without a read will do.
func TestAWriterThatIsAloneAsksNoServerToRead(t *testing.T) {
	for _, mode := range []string{"default", "writeback"} {
		t.Run(mode, func(t *testing.T) {
			top, soFar := mountCounted(t, startCluster(t), "alice", modes[mode])
			check(t, os.MkdirAll(top+"/home/work", 0o755))
			round := 0
			await(t, "a build that needs no read", func() bool {
				round++
				before := soFar()
				for i := range 5 {
					dir := fmt.Sprint(top, "/home/work/", round, "-", i)
					check(t, os.MkdirAll(dir+"/objects", 0o755))
					write(t, dir+"/objects/o", "code")
					check(t, os.Link(dir+"/objects/o", dir+"/program"))
					check(t, os.Rename(dir+"/objects", dir+"/done"))
					check(t, os.RemoveAll(dir+"/done"))
					wantFile(t, dir+"/program", "code")
				}
				return soFar().reads == before.reads
			})
		})
	}
}
