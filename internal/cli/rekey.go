package cli

import (
	"context"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupPeople, newRekey) }

func newRekey(a *app) *cobra.Command {
	cmd := a.policyCommand("rekey", "Replace the keys of all directories, as after a token has leaked",
		"token revoke 3f9c0a71d2e45b68\n  forkguard rekey", cobra.NoArgs,
		func(ctx context.Context, c *client.Client, _ []string) error { return c.ReplaceKeys(ctx) })
	cmd.Long = `Give every zone a new key, so that no token which has ended can decrypt the contents that are saved from now on.
Tokens that still work get the new keys: revoke a leaked one first. For administrators.`
	return cmd
}
