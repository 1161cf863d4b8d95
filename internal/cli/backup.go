package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/ops/serve"
	"forkguard.dev/forkguard/internal/server/backup"
)

func init() {
	registerUnder("node", newNodeBackup, newNodeRestore)
	register(groupTrust, newCheck)
}

func newNodeBackup(a *app) *cobra.Command {
	backUp := func(c *serve.Config, ctx context.Context, dir string, progress func(int64)) (backup.Summary, error) {
		summary, err := c.Backup(ctx, dir, progress)
		if err != nil {
			return summary, err
		}
		if err := c.NoteBackup(summary); err != nil {
			a.say("forkguard: warning: the backup is made, but the node's metrics will not show it: %v", err)
		}
		return summary, nil
	}
	return a.backupCommand(backUp, &cobra.Command{
		Use:   "backup DIR BACKUP",
		Short: "Copy the whole running cluster into a folder",
		Long: `Copy all of the cluster that the node in DIR belongs to into the folder BACKUP,
while it works. If BACKUP holds an earlier backup, that is read and verified,
and only new and damaged blocks are fetched.

A backup holds no key. Keep the genesis and each node's key and node.toml too.`,
		Example: "  forkguard node backup /var/lib/forkguard /mnt/backup/forkguard",
	})
}

func newNodeRestore(a *app) *cobra.Command {
	var ownShare bool
	restore := func(c *serve.Config, ctx context.Context, dir string, progress func(int64)) (backup.Summary, error) {
		summary, err := c.Restore(ctx, dir, ownShare, progress)
		if err == nil {
			a.sayWhoseBucket(c)
		}
		return summary, err
	}
	cmd := a.backupCommand(restore, &cobra.Command{
		Use:   "restore DIR BACKUP",
		Short: "Make a node's data from a backup, to restore a whole cluster",
		Long: `Fill the empty data folder of the node in DIR from BACKUP. Stop all nodes, restore
every one from the same backup, and start them. If some will not come back, use
'forkguard node rebuild'. A single lost node needs no backup: start it empty, and
it catches up.

Devices that worked after the backup was made will see a rollback, and raise an
alarm, until an administrator goes on from the backup: see docs/backup.md.`,
		Example: "  forkguard node restore /var/lib/forkguard /mnt/backup/forkguard",
	})
	cmd.Flags().BoolVar(&ownShare, "own-share", false, "take only this node's share of the blocks; safe if at most two of the backup's nodes are gone")
	return cmd
}

func (a *app) backupCommand(do func(*serve.Config, context.Context, string, func(int64)) (backup.Summary, error), cmd *cobra.Command) *cobra.Command {
	var given serve.Config
	cmd.Args = cobra.ExactArgs(2)
	folderFlags(cmd, &given)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := a.nodeConfig(args[0], given)
		if err != nil {
			return err
		}
		backupDir, err := a.local(args[1])
		if err != nil {
			return err
		}
		p := a.newProgress(cmd.Name())
		s, err := do(config, cmd.Context(), backupDir, func(bytes int64) { p.done.Add(bytes) })
		if p.stop(); err != nil {
			return err
		}
		a.warnOfWhatIsMissing(s)
		return printFields(a.stdout, false, []field{{"epoch", s.Size}, {"blocks_copied", s.Blocks}, {"bytes_copied", s.Bytes}})
	}
	return cmd
}

func (a *app) sayWhoseBucket(c *serve.Config) {
	if c.S3 != nil {
		a.say("Under the old cluster's S3 prefix, nothing is freed or purged until you delete that cluster's record, which the nodes' logs then name. " +
			"Do so only if it is given up for good: see docs/storage.md.")
	}
}

func (a *app) warnOfWhatIsMissing(s backup.Summary) {
	if s.Lacks != "" {
		a.say("forkguard: warning: the backup lacks a part of the history: %s", s.Lacks)
	}
	if s.Damaged > 0 {
		a.say("forkguard: warning: the backup's disk had damaged %s; those that it needs were fetched again", count(int(s.Damaged), "block"))
	}
	if s.Missing > 0 {
		a.say("forkguard: warning: %s could not be had; 'forkguard check' says if any file lacks one", count(int(s.Missing), "block"))
	}
}

func newCheck(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check [PATH]",
		Short: "Read and verify every block of every file",
		Long: `List every directory at or below PATH, as of one moment, and fetch, verify and
decrypt every block from the servers, not from the cache. Each file that fails
gets a line. An administrator can check everything; others skip what they have no
keys to.`,
		Example:           "  forkguard check\n  forkguard check --at release-1.4 /src",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.piped = true
			return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
				v, top, err := a.viewOf(ctx, c, append(args, "/")[0])
				if err != nil {
					return err
				}
				var unwritten error
				printf := func(format string, args ...any) {
					if !asJSON {
						_, err := fmt.Fprintf(a.stdout, format, args...)
						unwritten = cmp.Or(unwritten, err)
					}
				}
				bad := []badFileRow{}
				r, err := transfer.Check(ctx, c, v, top, p, func(name string, err error) {
					bad = append(bad, badFileRow{pathInJSON(name), cause(err).Error()})
					printf("bad: %s: %s\n", printable(name), escapeControls(cause(err).Error()))
				})
				if r.Purged > 0 {
					printf("purged by an administrator: %s\n", count(r.Purged, "file"))
				}
				if r.Freed > 0 {
					printf("scratch, and so not kept: %s\n", count(r.Freed, "file"))
				}
				printf("epoch %d: %s and %s are good, %d bad\n", v.Epoch(), count(r.Files, "file"), count(int(r.Bytes), "byte"), r.Bad)
				if asJSON {
					unwritten = printFields(a.stdout, true, []field{{"epoch", v.Epoch()}, {"good_files", r.Files}, {"good_bytes", r.Bytes}, {"bad", bad}})
				}
				return cmp.Or(err, unwritten)
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

type badFileRow struct {
	jsonPath
	Error string `json:"error"`
}

// cause leaves out the operation and the name.
func cause(err error) error {
	if e, ok := errors.AsType[*client.Error](err); ok && e.Err != nil {
		return e.Err
	}
	return err
}
