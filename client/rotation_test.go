package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// A thief who has an administrator's key gives up its rights before anybody can take
// them, and keeps the keys as they are. Its revocation then seems to have nothing to do.
func TestRevokingAnAdministratorWhoSteppedDownReplacesEveryKey(t *testing.T) {
	t.Parallel()
	for name, stepDown := range map[string]func(*state.Policy, format.Device) *format.Edits{
		"revoked": func(_ *state.Policy, self format.Device) *format.Edits {
			self.Revoked = true
			return &format.Edits{Devices: []format.Device{self}}
		},
		"demoted": func(p *state.Policy, self format.Device) *format.Edits {
			owner := p.Users[self.User]
			owner.Admin = false
			return &format.Edits{Users: []format.User{owner}}
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			_, alice, thief := start(t, 1)
			alice.apply(client.Mkdir("/keys", none))
			alice.ok(alice.rule("/keys", who("alice"), who("alice"), false))
			alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
			policy := must(thief.FreshPolicy(thief.ctx))
			stolen := must(thief.Zone(thief.ctx, "/keys/release"))

			// A device that has revoked itself may never be told the outcome.
			go thief.AmendBare(thief.ctx, stepDown(policy, policy.Devices[1]))
			alice.until("the thief has stepped down", func() bool { return must(alice.FreshPolicy(alice.ctx)).Number > policy.Number })
			alice.ok(alice.Revoke(alice.ctx, "bob"))

			alice.apply(alice.file("/keys/release", "the new release key"))
			stored, _, err := alice.Stored(alice.ctx, "/keys/release")
			alice.ok(err)
			wrapped := stolen.ParseKey(stored.Secret)
			if _, err := wrapped.Unwrap(&stored); err == nil {
				t.Error("the thief can decrypt what was saved after his revocation")
			}
		})
	}
}
