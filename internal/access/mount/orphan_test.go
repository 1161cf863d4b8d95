//go:build linux

package mount_test

import (
	"testing"
)

func TestAnOrphanThatHasClosedTheLocksDescriptorIsFenced(t *testing.T) {
	needTools(t, "flock", "dd")
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	run(t, b, `touch lock data`)
	finish := startJob(t, a, `exec 9<lock; flock 9
		cd `+t.TempDir()+`; mkfifo go done
		( (read -r _ <go; printf late | dd of=`+a+`/data status=none || true; echo >done) 9<&- & )
		pause; echo >go; read -r _ <done`)
	takeFromPaused(t, paused, b+"/lock", func() { write(t, b+"/data", "Bob's") })
	check(t, finish())
	wantFile(t, b+"/data", "Bob's")
}

func TestAStrangerSavesNothingUntilALostLockIsReleased(t *testing.T) {
	needTools(t, "flock", "dd")
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	run(t, b, `touch lock data`)
	finish := startJob(t, t.TempDir(), `mkfifo held release go done
		flock `+a+`/lock sh -c 'echo >held; read -r _ <release' &
		read -r _ <held
		( (read -r _ <go; printf early | dd of=`+a+`/data status=none || true; echo >done) & )
		pause; echo >go; read -r _ <done; test ! -s `+a+`/data
		echo >release; wait; until printf bystander | dd of=`+a+`/data status=none; do sleep .1; done`)
	takeFromPaused(t, paused, b+"/lock", func() {})
	check(t, finish())
	wantFile(t, b+"/data", "bystander")
}
