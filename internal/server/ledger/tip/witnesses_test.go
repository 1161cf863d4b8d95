package tip

import (
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/proof"
)

func TestAWitnessIsKeptUntilItsEpochIsVouchedForOrHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c WitnessCache
		for epoch := range uint64(10) {
			c.Add(epoch, proof.Witness{Files: []byte{1}})
		}
		wantKeptFrom := func(first uint64) {
			t.Helper()
			for epoch := range uint64(10) {
				if _, isKept := c.Get(epoch); isKept != (epoch >= first) {
					t.Fatalf("epoch %d is kept: %v, and the first should be %d", epoch, isKept, first)
				}
			}
		}
		c.SetVouched(3)
		c.Age(1)
		wantKeptFrom(0)
		time.Sleep(2 * witnessLife)
		c.Age(1)
		wantKeptFrom(3)
		c.Age(5)
		wantKeptFrom(5)
		c.SetVouched(10)
		c.Age(5)
		wantKeptFrom(10)
	})
}
