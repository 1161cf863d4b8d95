package device

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestPaddingThatDidNotFitIsNoRoomForAnOutcome(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	j := &journal{file: full, size: outcomeRoom}
	j.pad()
	if err := j.reserveOutcome(100); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("on a full disk, reserving gave %v", err)
	}
}
