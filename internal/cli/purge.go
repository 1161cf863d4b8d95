package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupHistory, newPurge) }

type purgeFlags struct{ isConfirmed, keepPresent, keepShared, eraseShared, asJSON bool }

func newPurge(a *app) *cobra.Command {
	var flags purgeFlags
	cmd := a.policyCommand("purge PATH", "Erase the contents of a leaked file from all history",
		"rm /src/prod.env\n  forkguard purge /src/prod.env\n  forkguard purge --yes /src/prod.env", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			return a.purge(ctx, c, remote(args[0]), flags)
		})
	cmd.Long = `List every version of the files that have been at PATH, under their other names and in snapshots too.
With --yes, an administrator has the servers erase those versions. That cannot be undone.
Only garbage collection erases versions that have expired, so this exits with 1 until every node has done that.
It does not reach old backups, or devices that have read the file: replace any secret that has leaked.`
	cmd.ValidArgsFunction = a.complete(remoteArg)
	cmd.Flags().BoolVar(&flags.isConfirmed, "yes", false, "carry the plan out")
	cmd.Flags().BoolVar(&flags.keepPresent, "keep-present", false, "go on though present files hold some versions, and keep those")
	cmd.Flags().BoolVar(&flags.keepShared, "keep-shared", false, "go on though other files had some versions first, and keep those")
	cmd.Flags().BoolVar(&flags.eraseShared, "erase-shared", false, "erase those too, also from the other files' history")
	cmd.MarkFlagsMutuallyExclusive("keep-shared", "erase-shared")
	cmd.Flags().BoolVar(&flags.asJSON, "json", false, "print one JSON object")
	return cmd
}

func (a *app) purge(ctx context.Context, c *client.Client, path string, flags purgeFlags) error {
	plan, err := c.PlanPurge(ctx, path)
	if err == nil && flags.eraseShared {
		plan.Versions = append(plan.Versions, plan.Shared...)
	}
	if err == nil {
		err = a.printPurge(plan, flags.asJSON)
	}
	switch {
	case err != nil:
		return err
	case len(plan.Kept) > 0 && !flags.keepPresent:
		return fmt.Errorf("nothing is purged, since present files hold some of the versions: %s; remove them, or give --keep-present",
			printable(strings.Join(plan.Kept, ", ")))
	case len(plan.Shared) > 0 && !flags.keepShared && !flags.eraseShared:
		return fmt.Errorf("nothing is purged, since other files had some of the versions first, or may have, and would lose them from their history: %s; "+
			"give --keep-shared or --erase-shared", printable(firstHolders(plan.Shared)))
	case len(plan.Versions) == 0:
		a.say("There is nothing left to purge.")
		return cmp.Or(checkWhole(plan), c.AwaitSweeps(ctx))
	case !flags.isConfirmed:
		return errors.New("nothing is purged yet: give --yes to erase these versions for good")
	}
	err = c.Purge(ctx, plan)
	if err != nil && !errors.Is(err, client.ErrUnswept) {
		return err
	}
	a.say("Purged. Each node erases these versions as it hears of this. Old backups and devices may still have them.")
	return cmp.Or(checkWhole(plan), err)
}

func checkWhole(plan *client.Purge) error {
	if plan.Partial {
		return fmt.Errorf("other versions may be left, so purge again once the history is whole: %w", client.ErrLostHistory)
	}
	return nil
}

func firstHolders(shared []client.PurgedVersion) string {
	var paths []string
	for _, v := range shared {
		paths = append(paths, v.FirstAt)
	}
	slices.Sort(paths)
	return strings.Join(slices.Compact(paths), ", ")
}

func (a *app) printPurge(plan *client.Purge, asJSON bool) error {
	if asJSON {
		return printJSONLine(a.stdout, plan)
	}
	if len(plan.Versions) == 0 {
		return nil
	}
	rows := [][]string{{"EPOCH", "TIME", "USER", "BYTES"}}
	for _, v := range plan.Versions {
		rows = append(rows, []string{strconv.FormatUint(v.Epoch, 10), a.zone.Local(v.Time).Format(time.DateTime), v.User, strconv.FormatInt(v.Size, 10)})
	}
	return printTable(a.stdout, rows)
}
