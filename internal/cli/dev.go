package cli

import "github.com/spf13/cobra"

func init() { register(groupDev, newDev) }

func newDev(*app) *cobra.Command {
	return &cobra.Command{Use: "dev", Short: "Run, break and load a cluster on this machine"}
}
