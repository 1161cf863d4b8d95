package client

import (
	"context"
	"crypto/rand"
	"fmt"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// EnrolExtras enrols, in one amendment, users whose devices will never work.
func (c *Client) EnrolExtras(ctx context.Context, count int) error {
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		e := new(format.Edits)
		for i := range count {
			user := format.User{ID: format.UserID(len(p.Users) + i), Name: fmt.Sprint("extra", len(p.Users)+i)}
			d := format.Device{ID: format.DeviceID(len(p.Devices) + i), User: user.ID, Name: "laptop"}
			rand.Read(d.Key[:])
			rand.Read(d.WrapKey[:])
			e.Users = append(e.Users, user)
			e.Devices = append(e.Devices, d)
		}
		return device.Draft{Edits: e}, nil
	})
	if err != nil {
		return err
	}
	saved, err := pending.Wait(ctx)
	if err != nil {
		return err
	}
	return refusals[saved.Result.Status]
}

// InvitationToFirst returns one that names only so many nodes.
func (c *Client) InvitationToFirst(nodes int) string {
	invite := c.invite()
	invite.nodes = invite.nodes[:nodes]
	return pasted.Word{Kind: "invitation", Version: invitationVersion, Body: codec.Encode(invite.layout(invitationVersion))}.String()
}

// EnrolItself is the first step of a new device's claim, alone.
func (r *Root) EnrolItself(ctx context.Context) error {
	return r.enrolItself(ctx, func(*format.Device) bool { return false })
}
