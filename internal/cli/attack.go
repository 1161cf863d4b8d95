//go:build !release && !windows

package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/hostile"
)

func init() { registerUnder("dev", newDevAttack) }

func newDevAttack(a *app) *cobra.Command {
	var (
		list, stop bool
		order      hostile.Order
		names      []string
		table      strings.Builder
	)
	for _, attack := range hostile.Attacks {
		names = append(names, attack.Name)
		fmt.Fprintf(&table, "\n  %-19s %s", attack.Name, attack.About)
	}
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "attack (DIR NAME [USER...] | DIR [--stop] | --list)",
		Short: "Make the servers of a hostile cluster lie",
		Long: `Make the servers in DIR attack some users, or all of them. The cluster must have
been started with --hostile. With DIR alone, show what the attacks have done.
` + table.String(),
		Example: "  forkguard dev attack /tmp/fg rollback\n  forkguard dev attack /tmp/fg fork alice bob+carol",
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) == 1 {
				return names, cobra.ShellCompDirectiveNoFileComp
			}
			return nil, cobra.ShellCompDirectiveFilterDirs
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case list && asJSON:
				return printJSON(a.stdout, names)
			case asJSON:
				return usagef("--json needs --list")
			case list:
				_, err := fmt.Fprintln(a.stdout, strings.Join(names, "\n"))
				return err
			case len(args) == 0, stop && len(args) > 1:
				return usagef("give DIR and an attack, DIR and --stop, or --list")
			case len(args) > 1:
				if _, err := hostile.Find(args[1]); err != nil {
					return usagef("%v: see --list", err)
				}
				order.Name, order.Users = args[1], args[2:]
			}
			c, err := cluster.Attach(args[0])
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), a.timeout)
			defer cancel()
			if stop {
				return c.Adversary().Stop(ctx)
			}
			return a.attack(ctx, c.Adversary(), order)
		},
	}
	cmd.Flags().BoolVar(&list, "list", false, "print the attacks' names")
	cmd.Flags().BoolVar(&stop, "stop", false, "end all attacks, and put everybody back on the real history")
	cmd.Flags().Uint64Var(&order.Seed, "seed", 0, "make random repeat its choice")
	cmd.Flags().BoolVar(&asJSON, "json", false, "with --list, print a JSON list")
	return cmd
}

// attack gives an order or, if that has no name, reports on the earlier ones.
func (a *app) attack(ctx context.Context, adversary hostile.Remote, order hostile.Order) error {
	if order.Name != "" {
		r, err := adversary.Start(ctx, order)
		if err == nil {
			a.say("%s", describeAttack(r))
		}
		return err
	}
	reports, err := adversary.Reports(ctx)
	for _, r := range reports {
		fmt.Fprintf(a.stdout, "%s: struck %s, %s\n", describeAttack(r), count(len(r.Struck), "user"), count(r.Strikes, "time"))
	}
	return err
}

func describeAttack(r hostile.Report) string {
	text := r.Name + " against " + count(len(r.Victims), "user")
	if len(r.Victims) <= 8 {
		text = r.Name + " against " + strings.Join(r.Victims, ", ")
	}
	if r.Detail != "" {
		text += " (" + r.Detail + ")"
	}
	return text
}
