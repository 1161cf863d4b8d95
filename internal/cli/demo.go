//go:build !release && !windows

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/lab/demo"
)

func init() {
	register(groupDev, newDemo)
	firstStep = "To see it at work: forkguard demo"
}

func newDemo(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Share files, kill a server, and catch the servers lying",
		Long: `Start real servers on this machine, share files, kill a server, then make the
servers lie and show each lie being caught. It takes less than a minute, leaves
nothing behind, and fails if anything is missed.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := demo.Run(cmd.Context(), a.stdout); err != nil {
				return fmt.Errorf("the demo FAILED: %v", err)
			}
			return nil
		},
	}
}
