package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAQuotaBoundsWhatAUserCanStore(t *testing.T) {
	openbug.Expect(t)
	_, alice, bob := start(t, 1)
	const limit, times = 100 << 10, 100
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: limit}, "bob"))
	for i := range times {
		_, err := bob.WriteFile(bob.ctx, "/f", []byte(noiseText(byte(i), limit)))
		if errors.Is(err, client.ErrOverQuota) {
			return
		}
		bob.ok(err)
	}
	openbug.Shown(t, "the nodes keep %d times Bob's quota for him", times)
}
