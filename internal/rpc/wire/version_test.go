package wire

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// A client takes a policy with an unknown version of apply for tampering. So a program
// with a new version must not serve older clients: give both services new names.
func TestEachVersionOfApplyHasItsOwnServices(t *testing.T) {
	names := map[int][2]Service{
		2: {"forkguard2/session", "forkguard2/archive"},
		3: {"forkguard3/session", "forkguard3/archive"},
		4: {"forkguard4/session", "forkguard4/archive"},
		5: {"forkguard5/session", "forkguard5/archive"},
	}
	if want := names[format.ApplyVersion]; Session != want[0] || Archive != want[1] {
		t.Errorf("version %d of apply is served as %s and %s, want %q", format.ApplyVersion, Session, Archive, want)
	}
}
