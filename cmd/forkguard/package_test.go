package main

import (
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// The scripts run with their paths moved into the test's folder, and with stand-ins for the commands that change a system.
func TestOnlyAPurgeOfThePackageDisablesTheNode(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	scripts, err := filepath.Abs("../../deploy/debian")
	if err != nil {
		t.Fatal(err)
	}
	s.ok(`mkdir -p run/systemd/system etc/systemd/system/multi-user.target.wants`)
	const link = "etc/systemd/system/multi-user.target.wants/forkguard-node.service"
	s.ok("ln -s gone " + link)
	for _, name := range []string{"prerm", "postrm"} {
		s.ok(`{ echo 'systemctl() { echo "$@" >>calls; }; userdel() { :; }'; sed 's, /, ./,g' '` + filepath.Join(scripts, name) + `'; } >` + name)
	}
	s.ok("sh prerm remove && sh postrm remove && grep -x 'stop forkguard-node.service' calls && ! grep disable calls && test -L " + link)
	s.ok("sh postrm purge && ! test -L " + link)
}

// The program clears away a dead mount by itself, after it has noted that mount's covers.
func TestTheMountsUnitDetachesNoMount(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	unit, err := filepath.Abs("../../deploy/forkguard-mount.service")
	if err != nil {
		t.Fatal(err)
	}
	s.ok("grep ^ExecStart '" + unit + "' >starts && ! grep -E 'fusermount|umount' starts")
}
