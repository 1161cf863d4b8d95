//go:build linux

package vfs

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
)

func TestWhatIsOverALimitHasAnErrno(t *testing.T) {
	for kind, want := range map[error]syscall.Errno{client.ErrTooLarge: syscall.E2BIG, client.ErrNameTooLong: syscall.ENAMETOOLONG} {
		if got := new(FS).status(&client.Error{Op: "rename", Kind: kind}); syscall.Errno(got) != want {
			t.Errorf("%v gives %v", kind, got)
		}
	}
}
