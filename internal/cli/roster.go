package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/roster"
	"forkguard.dev/forkguard/internal/access/signon"
)

func init() { registerUnder("user", newUserSync) }

const maxExport = 256 << 20

// rosterFlags are those of "user sync".
type rosterFlags struct {
	roster.Format
	groups         []string
	maxRemovals    int
	dryRun, asJSON bool
}

func newUserSync(a *app) *cobra.Command {
	var f rosterFlags
	cmd := &cobra.Command{
		Use:   "sync FILE|-",
		Short: "Bring groups and leavers in line with a directory's CSV export",
		Long: `Bring groups and leavers in line with a table that has a row of headings, such as
email,groups,status. It lists each change, and enrols nobody.

It revokes whoever the file calls inactive, and whoever signs on and is not in the file.
It changes only the groups that --groups names. If more than ten people would lose
something, or more than a fifth of a small team, it changes nothing without --max-removals.`,
		Example: "  forkguard user sync people.csv --domain example.com --groups release,staff --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := a.readInput(cmd.Context(), args[0], maxExport)
			if err != nil {
				return err
			}
			people, err := roster.Read(file, f.Format)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				policy, err := c.Policy(ctx)
				if err != nil {
					return err
				}
				if people.Earlier, err = roster.LoadSeen(a.home); err != nil {
					return err
				}
				plan, err := people.Plan(policy, f.groups)
				if err != nil {
					return err
				}
				unfinished, err := roster.Unfinished(a.home, policy)
				if err != nil {
					return err
				}
				plan.Steps = append(unfinished, plan.Steps...)
				if !cmd.Flags().Changed("max-removals") {
					f.maxRemovals = plan.UsualRemovals
				}
				a.sayLeftAlone(people, plan, f.groups)
				return a.followPlan(ctx, c, plan, people.Earlier, &f)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Domain, "domain", "", "the `domain` whose addresses stand for the names before the @")
	flags.StringSliceVar(&f.groups, "groups", nil, "the `groups` that the file governs")
	flags.StringVar(&f.UserColumn, "user-column", "", "the `heading` of the names or addresses, if it is an unusual one")
	flags.StringVar(&f.GroupsColumn, "groups-column", "", "the `heading` of the groups, if it is an unusual one")
	flags.StringVar(&f.StatusColumn, "status-column", "", "the `heading` that says who is active, if it is an unusual one")
	flags.StringSliceVar(&f.LeaverStatus, "leaver-status", nil, "the `values` in that column that mean a leaver, if they are unusual ones")
	flags.IntVar(&f.maxRemovals, "max-removals", 0, "let this `number` of people be revoked or lose a group")
	flags.BoolVarP(&f.dryRun, "dry-run", "n", false, "list the changes, and make none")
	flags.BoolVar(&f.asJSON, "json", false, "print an object on each line")
	return cmd
}

func (a *app) sayLeftAlone(people *roster.Roster, plan *roster.Plan, groups []string) {
	if people.Nameless > 0 {
		a.say("It passes over %s with an empty name.", count(people.Nameless, "row"))
	}
	if !people.HasStatus {
		a.say("It finds no column of status, so it takes everybody in the file for active. If there is one, give --status-column.")
	}
	named := people.Groups()
	if len(groups) == 0 && len(named) > 0 {
		a.say("No group is changed until you name it with --groups. The file has: %s.", someOf(named))
	}
	if unnamed := people.Unnamed(groups); len(unnamed) > 0 {
		a.say("The file puts nobody in: %s.", someOf(unnamed))
	}
	if len(plan.Absent) > 0 {
		a.say("These are not in the file, and are left alone since they are not in the group %s: %s.", signon.Group, someOf(plan.Absent))
	}
}

// someOf lists names, but not thousands.
func someOf(names []string) string {
	const most = 30
	return printable(strings.Join(names[:min(len(names), most)], ", ")) + when(len(names) > most, fmt.Sprintf(" and %d more", len(names)-most))
}

// followPlan lists the changes of a plan that it refuses, as in a dry run.
func (a *app) followPlan(ctx context.Context, c *client.Client, plan *roster.Plan, seen roster.Seen, f *rosterFlags) error {
	isTooMany := plan.Removals > f.maxRemovals
	for _, step := range plan.Steps {
		if !f.dryRun && !isTooMany {
			if err := step.Do(ctx, c, a.home); err != nil {
				return err
			}
		}
		for _, user := range step.Users {
			if f.asJSON {
				json.NewEncoder(a.stdout).Encode(map[string]any{"action": step.Action, "user": user, "group": step.Group})
			} else {
				fmt.Fprintln(a.stdout, strings.TrimSpace(fmt.Sprint(step.Action, " ", printable(user), " ", printable(step.Group))))
			}
		}
	}
	if !f.dryRun && !isTooMany {
		seen.Add(plan.Seen)
		if err := seen.Save(a.home); err != nil {
			return err
		}
	}
	switch {
	case isTooMany:
		return fmt.Errorf("nothing was changed, since %d people would be revoked or lose a group. If the file is whole and that is right, give --max-removals %[1]d", plan.Removals)
	case len(plan.Administrators) > 0:
		return fmt.Errorf("these administrators have left, and you must revoke them yourself: %s", someOf(plan.Administrators))
	}
	return nil
}
