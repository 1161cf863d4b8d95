package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/kept"
)

func init() { register(groupFiles, newUnsaved) }

func newUnsaved(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "unsaved FILE",
		Short: "Print a copy that a mount has kept in the home",
		Long: `Print a file from the home's folder "unsaved", where a mount keeps what it could
not save. Those are encrypted if the device has a passphrase. The file "changes"
says what each of the others is a copy of. No server is needed.`,
		Example: "  forkguard unsaved ~/.local/share/forkguard/unsaved/2027-01-09T120000-1/changes",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			local, err := a.followLocal(args[0])
			if err != nil {
				return err
			}
			a.offline, a.piped = true, true
			return a.withClient(cmd, func(_ context.Context, c *client.Client) error {
				file, err := os.Open(local)
				if err != nil {
					return err
				}
				defer file.Close()
				contents, err := kept.Open(c, file)
				if err == nil {
					_, err = io.Copy(a.stdout, contents)
				}
				return err
			})
		},
	}
}
