package wire

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// A client takes a policy with an unknown version of apply for tampering. So a program
// with a new version must not serve older clients: give both services new names.
func TestEachVersionOfApplyHasItsOwnServices(t *testing.T) {
	applyOf := map[string]int{"forkguard2": 2, "forkguard3": 3, "forkguard4": 4, "forkguard5": 5, "forkguard6": 5, "forkguard7": 6, "forkguard8": 7, "forkguard9": 8, "forkguard10": 9, "forkguard11": 10}
	for _, service := range []Service{Session, Archive} {
		if name, _, _ := strings.Cut(string(service), "/"); applyOf[name] != format.ApplyVersion {
			t.Errorf("version %d of apply is served as %s, which is for version %d", format.ApplyVersion, service, applyOf[name])
		}
	}
}
