package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// The thief enrols more devices for an administrator than one amendment can revoke.
func TestAThiefCannotBlockHisRevocationByFillingThePolicy(t *testing.T) {
	openbug.Expect(t)
	s := stealKey(t)
	var devices []format.Device
	for id := len(s.policy.Devices); len(devices) < 60_000; id++ {
		d := format.Device{ID: format.DeviceID(id), Name: fmt.Sprintf("%0255d", id), WrapKey: s.policy.Devices[1].WrapKey}
		copy(d.Key[:], fmt.Sprint(id))
		devices = append(devices, d)
	}
	for part := range slices.Chunk(devices, 20_000) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Devices: part}))
	}
	err := s.alice.Revoke(client.RevokeAppointees(s.alice.ctx), "bob")
	if errors.Is(err, client.ErrTooLarge) {
		openbug.Shown(t, "Alice cannot shut out the thief: %v", err)
	}
	s.alice.ok(err)
	s.checkShutOut()
}
