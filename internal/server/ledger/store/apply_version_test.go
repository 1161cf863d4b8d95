package store

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// A program that replayed a log under older rules of apply would make another history of it.
// So it must refuse the folder, which it does only if the ledger's version is new to it.
func TestEachVersionOfApplyHasItsOwnVersionOfTheLedger(t *testing.T) {
	first := map[int]int{2: 3, 3: 4, 4: 5, 5: 6, 6: 8, 7: 9, 8: 10, 9: 11, 10: 12}
	if want, ok := first[format.ApplyVersion]; !ok || Version < want {
		t.Errorf("version %d of apply has no version of the ledger to itself", format.ApplyVersion)
	}
}
