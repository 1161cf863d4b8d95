package diskspace

import (
	"syscall"
	"testing"
)

func TestADiskCountsInFragmentsAndNotInTransfers(t *testing.T) {
	if got := unit(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); got != 4096 {
		t.Errorf("the unit is %d", got)
	}
}
