//go:build linux

package mount

import (
	"errors"
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAMountOverItsOwnHomeIsRefused(t *testing.T) {
	top := t.TempDir()
	fixture.Must(0, errors.Join(
		os.MkdirAll(top+"/dir/home", 0o700), os.Mkdir(top+"/dir-home", 0o700),
		os.Symlink(top+"/dir/home", top+"/link-in"), os.Symlink(top+"/dir-home", top+"/dir/link-out"),
	))
	for home, refused := range map[string]bool{"/dir": true, "/dir/home": true, "/link-in": true, "/dir/link-out": true, "/dir-home": false} {
		if err := checkHomeStaysInSight(top+"/dir", top+home); (err != nil) != refused {
			t.Errorf("the home %s gives %v", home, err)
		}
	}
}
