package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupPeople, newRekey) }

func newRekey(a *app) *cobra.Command {
	var private string
	var cmd *cobra.Command
	cmd = a.policyCommand("rekey", "Replace the keys of all directories, as after a token has leaked",
		"token revoke 3f9c0a71d2e45b68\n  forkguard rekey\n  forkguard rekey --hide-past /keys", cobra.NoArgs,
		func(ctx context.Context, c *client.Client, _ []string) error {
			if !cmd.Flags().Changed("hide-past") {
				return c.ReplaceKeys(ctx)
			}
			hidden, err := c.HidePast(ctx, remote(private))
			if hidden == nil && err == nil {
				a.say("Nothing to hide: the history that is kept shows no file in it from before it was private.")
			}
			a.sayHiddenPast(remote(private), hidden)
			return err
		})
	cmd.Long = `Give every zone a new key, so that no token which has ended can decrypt the contents that are saved from now on.
Tokens that still work get the new keys: revoke a leaked one first. For administrators.

With --hide-past, do only what "rule set --readers" does for a directory that has had files. That is for
one which was emptied and made private with an earlier release, or by a program's SetRule.`
	cmd.Flags().StringVar(&private, "hide-past", "", "keep what this private `directory` held before it was private from later devices")
	return cmd
}

// sayHiddenPast tells who can still read a private directory's past, unless hidden is nil.
func (a *app) sayHiddenPast(dir string, hidden *client.HiddenPast) {
	if hidden == nil {
		return
	}
	dir, keys := printable(dir), "its keys"
	if len(hidden.Zones) > 0 {
		zones := printable(strings.Join(hidden.Zones, " and "))
		keys = "the keys of " + zones
		a.say("Devices and tokens that are added from now on, but for administrators', can read nothing of what %s held under the keys of %s, nor what the rest of %[2]s held then.", dir, zones)
	}
	if hidden.HadKeys {
		keys = "keys to any of it"
		a.say("What %s, or a directory in it, has held under keys of its own stays readable for whoever becomes a reader there.", dir)
	}
	a.say("What %s has held until now can still be read by its readers and the administrators, by any device or token that has ever had %s,", dir, keys)
	if len(hidden.Readers) == 0 {
		a.say("and so by no other user.")
		return
	}
	a.say("and so by: %s. Replace any secret that they must not have.", printable(strings.Join(hidden.Readers, ", ")))
}
