package cli

import (
	"context"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupPeople, newQuota) }

const quotaSubjects = "/PATH|USER|@GROUP|everyone..."

func newQuota(a *app) *cobra.Command {
	remove := a.policyCommand("remove "+quotaSubjects, "End quotas", "quota remove /scratch", cobra.MinimumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error { return c.RemoveQuotas(ctx, args...) })
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Limit what a directory or a user holds",
		Long: `A directory's quota counts all that is inside it. A user's counts what the user, or a job under the user's token, created.
Directories and symlinks count as files. Old versions do not count. Administrators set quotas.`,
	}
	cmd.AddCommand(newQuotaSet(a), newQuotaList(a), remove)
	return cmd
}

func newQuotaSet(a *app) *cobra.Command {
	var size string
	var files int64
	cmd := &cobra.Command{
		Use:   "set " + quotaSubjects,
		Short: "Give each of these a limit of its own",
		Long: `Give each of these a limit of its own. A group stands for its present members. A limit that is not given stays as it is.
A new quota first counts what is there, which for users lists the whole tree once.`,
		Example: "  forkguard quota set --bytes 500GiB --files 1000000 /scratch\n  forkguard quota set --bytes 20GB @interns",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			hasBytes := cmd.Flags().Changed("bytes")
			hasFiles := cmd.Flags().Changed("files")
			bytes, err := humanize.ParseBytes(size)
			switch {
			case !hasBytes && !hasFiles:
				return usagef("give --bytes, --files or both")
			case hasBytes && (err != nil || bytes > math.MaxInt64):
				return usagef("%q is no size: give one such as 20GB or 512MiB, under 8EiB", size)
			case files < 0:
				return usagef("--files cannot be negative")
			}
			change := func(limit *client.Usage) {
				if hasBytes {
					limit.Bytes = int64(bytes)
				}
				if hasFiles {
					limit.Files = files
				}
			}
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				return c.ChangeQuotas(ctx, change, args...)
			})
		},
	}
	cmd.Flags().StringVar(&size, "bytes", "", "the most bytes, as a `size` such as 20GB; 0 is no limit")
	cmd.Flags().Int64Var(&files, "files", 0, "the most files; 0 is no limit")
	return cmd
}

func newQuotaList(a *app) *cobra.Command {
	var asJSON bool
	cmd := a.policyCommand("list [DIR]", "List the quotas, or those that limit you in DIR, and what is used of each", "quota list", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) (err error) {
			var quotas []client.Quota
			if len(args) == 0 {
				quotas, err = c.Quotas(ctx)
			} else {
				quotas, err = c.QuotasAt(ctx, remote(args[0]))
			}
			if err != nil {
				return err
			}
			if asJSON {
				return printJSONLine(a.stdout, quotas)
			}
			rows := [][]string{{"SUBJECT", "BYTES", "LIMIT", "FILES", "LIMIT"}}
			for _, q := range quotas {
				rows = append(rows, quotaRow(q))
			}
			return printTable(a.stdout, rows)
		})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON list")
	return cmd
}

func quotaRow(q client.Quota) []string {
	if q.Used == nil {
		return []string{q.Subject, "not counted yet, so it limits nothing: set it again"}
	}
	return []string{
		q.Subject,
		humanize.IBytes(uint64(q.Used.Bytes)), when(q.Limit.Bytes > 0, humanize.IBytes(uint64(q.Limit.Bytes))),
		strconv.FormatInt(q.Used.Files, 10), when(q.Limit.Files > 0, strconv.FormatInt(q.Limit.Files, 10)),
	}
}
