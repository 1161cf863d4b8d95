//go:build linux

package mount

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
)

func TestWhatIsOverALimitHasAnErrno(t *testing.T) {
	for kind, want := range map[error]syscall.Errno{client.ErrTooLarge: syscall.E2BIG, client.ErrNameTooLong: syscall.ENAMETOOLONG} {
		if got := new(fileSystem).status(&client.Error{Op: "rename", Kind: kind}); syscall.Errno(got) != want {
			t.Errorf("%v gives %v", kind, got)
		}
	}
}
