package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
)

func init() { register(groupFiles, newCp, newLn) }

func newCp(a *app) *cobra.Command {
	var recursive, keep bool
	cmd := &cobra.Command{
		Use:   "cp [-r] FROM TO",
		Short: "Copy a saved file or tree, uploading nothing",
		Long: `Copy FROM to TO, with modes and times, replacing a file there. If TO ends in a slash, the
copy goes into that directory. A symlink is copied as one, unless FROM ends in a slash.

With -r, TO must not exist, and comes to hold what FROM held at one moment. A large tree
takes several updates. A directory inside FROM that has readers of its own is refused.`,
		Example:           "  forkguard cp /builds/42/tool /releases/v2/\n  forkguard cp -r /releases/latest/ /releases/v3",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			to := remote(args[1])
			if namesDirectory(args[1]) {
				to = remote(to + "/" + path.Base(remote(args[0])))
			}
			return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
				from, err := a.resolve(ctx, c, c, args[0])
				if err != nil {
					return err
				}
				info, err := c.Stat(ctx, from)
				if err != nil {
					return err
				}
				changes := []client.Change{client.Recreate(to, info)}
				if info.IsDir() && !recursive {
					return fmt.Errorf("%s is a directory: use cp -r", from)
				} else if info.IsDir() {
					if changes, err = transfer.Copy(ctx, c, from, to, p); err != nil {
						return err
					}
				}
				if keep {
					changes[0] = changes[0].IfAbsent()
				}
				return applyInBatches(ctx, c, changes, p)
			})
		},
	}
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "copy a directory and all below it")
	cmd.Flags().BoolVarP(&keep, "no-clobber", "n", false, "fail if TO exists")
	return cmd
}

// applyInBatches reports progress after each update, so that --timeout does not bound them all.
func applyInBatches(ctx context.Context, c *client.Client, changes []client.Change, p *progress) error {
	for batch := range slices.Chunk(changes, client.MaxChanges) {
		if err := c.ApplyInParts(ctx, batch...); err != nil {
			return err
		}
		p.Advanced(0)
	}
	return nil
}

func newLn(a *app) *cobra.Command {
	var symbolic, force bool
	cmd := &cobra.Command{
		Use:   "ln [-s] [-f] TARGET PATH",
		Short: "Make a symlink, or turn one atomically",
		Long: `With -s, make PATH a symlink to TARGET, which counts from PATH's directory. With -f, a
symlink that is there is turned to TARGET in one step, so readers get the old or the new.
Without -s, give the file TARGET the further name PATH.`,
		Example:           "  forkguard ln -sf v2 /releases/latest",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			target, name := args[0], remote(args[1])
			if namesDirectory(args[1]) {
				name = remote(name + "/" + path.Base(target))
			}
			if !symbolic && force {
				return usagef("-f needs -s")
			} else if !symbolic {
				return a.apply(cmd, client.Link(remote(target), name))
			}
			change := client.Symlink(name, target, client.Attr{})
			if !force {
				change = change.IfAbsent()
			}
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				_, err := c.Apply(ctx, change)
				if errors.Is(err, client.ErrExist) && !force {
					return advisedError{err, []string{"-f replaces a symlink or a file."}}
				}
				if relative, _ := filepath.Rel(path.Dir(name), target); err == nil && path.IsAbs(target) {
					a.say("forkguard: a target that starts with a slash is on each reader's own machine, and no command follows it. For this file system, write %s",
						printable(filepath.ToSlash(relative)))
				}
				return err
			})
		},
	}
	cmd.Flags().BoolVarP(&symbolic, "symbolic", "s", false, "make a symlink")
	cmd.Flags().BoolVarP(&force, "force", "f", false, "replace a symlink or a file")
	cmd.Flags().BoolP("no-dereference", "n", false, "as always: PATH itself is replaced, even if it leads to a directory")
	return cmd
}
