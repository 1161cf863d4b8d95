package ledger

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble panics, and names no error, if it cannot create its next log.
func TestALogThatCannotBeCreatedStopsTheNodeInWords(t *testing.T) {
	const inChild = "FORKGUARD_TEST_FAILED_LOG"
	if os.Getenv(inChild) != "" {
		disk := new(patientDisk)
		disk.patient.Store(true)
		disk.open("000007.log", walCategory, func() (vfs.File, error) { return nil, syscall.EIO })
		return
	}
	child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	said, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(said), "the ledger cannot be written: "+syscall.EIO.Error()) {
		t.Errorf("it ended with %v, and said %q", err, said)
	}
}
