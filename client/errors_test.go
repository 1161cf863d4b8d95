package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

func TestNothingMilderHidesTampering(t *testing.T) {
	for _, lie := range []error{blockrpc.ErrCorrupt, &Alarm{}} {
		err := fail("read", "/f", fmt.Errorf("%w, %w", context.DeadlineExceeded, lie))
		if !errors.Is(err, ErrTampering) || errors.Is(err, ErrNoAnswer) {
			t.Errorf("%v has the kind %v", err, kindOf(err))
		}
	}
}

func TestALocalErrorIsNoRefusal(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.EACCES, syscall.EPERM} {
		local := &fs.PathError{Op: "open", Path: "journal", Err: errno}
		err := fail("save", "/f", fmt.Errorf("%w; %w", local, ErrMayApply))
		if errors.Is(err, ErrNotExist) || errors.Is(err, ErrExist) || errors.Is(err, ErrPermission) {
			t.Errorf("%v passes for a refusal", err)
		}
		if !errors.Is(err, errno) || !errors.Is(err, ErrMayApply) {
			t.Errorf("%v has lost its causes", err)
		}
	}
}
