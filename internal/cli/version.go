package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/release"
)

func init() { register(groupDev, newVersion) }

func newVersion(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Show this program's version",
		Long:  "Show this program's version. A client and a node work together if they have the same protocol.",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return printFields(a.stdout, asJSON, []field{
				{"version", release.Version()}, {"protocol", wire.Protocol()},
				{"go", runtime.Version()}, {"platform", runtime.GOOS + "/" + runtime.GOARCH},
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}
