package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestEveryDeviceKnowsOfAnUnfinishedChangeOfKeys(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(alice user) error{
		"a revocation": func(alice user) error { return alice.BeginRevocation(alice.ctx, "carol") },
		"a private directory": func(alice user) error {
			return alice.BeginPrivate(alice.ctx, client.Rule{Path: "/keys", Readers: who("alice"), Writers: who("alice")})
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			dave := enrolDevice(cluster, alice, "dave", "dave")
			alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "x"))
			alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
			says := func(want bool) {
				t.Helper()
				if must(dave.FreshPolicy(dave.ctx)); dave.HasUnfinishedKeyChange() != want {
					t.Fatalf("it does not say %v", want)
				}
			}
			says(false)
			alice.ok(begin(alice))
			says(true)
			bob.ok(bob.ReplaceKeys(bob.ctx))
			says(false)
		})
	}
}
