package cli

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/heap"
)

func init() { register(groupFiles, newMount) }

// mountMemory is what the garbage collector aims to keep a mount under.
const mountMemory = 400 << 20

func newMount(a *app) *cobra.Command {
	var o mount.Options
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Show the file system as a folder",
		Long: `Show the file system at DIR, until it is unmounted or this command is stopped.
Other commands work on the same home meanwhile.

close and fsync return once a file is saved, and an open or a listing that begins
afterwards sees it on every machine. Two flags give some of that up for speed, and
are meant to be used together, for builds:

--stale gives up freshness: others' changes may take that long to show. They still
show in order, and your own show at once.

--writeback gives up close: in directories that nobody else is writing in, changes
are saved in order a moment later, and only fsync waits for them. Until then umount
fails as busy: run "sync DIR" first. If the mount dies, the next command on its home
saves them. If they cannot be saved after all, they are kept in the home, in the
folder "unsaved".`,
		Example: "  forkguard mount ~/team\n  forkguard mount --stale 10s --writeback /build",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.Stale < 0 {
				return usagef("--stale cannot be negative")
			}
			dir, err := a.local(args[0])
			if err != nil {
				return err
			}
			// GOMEMLIMIT replaces this limit. It is unset by default, so that a mount keeps to the memory that
			// docs/mount.md gives. Set it to trade memory for fewer collections; that gain was not measured, and
			// no journal entry is about it.
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(mountMemory)
			}
			defer heap.Headroom(64<<20, 100)()
			o.Logger = slog.New(slog.NewTextHandler(a.stderr, nil))
			show := func(ctx context.Context, c *client.Client) error { return a.mount(ctx, c, dir, o) }
			if a.at != "" { // it has nothing to save, so it can be another mount's guest
				return a.stayWithClient(cmd, show)
			}
			a.expectMount()
			return a.holdClient(cmd, client.Options{Logger: o.Logger}, show)
		},
	}
	// For the gains of these three, and why they are off, see mount.Options.
	cmd.Flags().DurationVar(&o.Stale, "stale", 0, "answer reads from a verified head no older than this")
	cmd.Flags().BoolVar(&o.Writeback, "writeback", false, "save in the background, in order; fsync waits for it")
	cmd.Flags().BoolVar(&o.AllowOther, "allow-other", false, "let this machine's other users in, as far as modes allow")
	a.atFlag(cmd)
	a.monitorFlag(cmd)
	a.peerFlags(cmd)
	return cmd
}

func (a *app) mount(ctx context.Context, c *client.Client, dir string, o mount.Options) (err error) {
	if o.TempDir = a.home; a.at != "" {
		if o.At, err = a.view(ctx, c, a.at); err != nil {
			return err
		}
	}
	m, err := mount.Start(c, dir, o)
	if err != nil {
		return err
	}
	if a.hosted == nil { // A guest's mount of the past is nothing to the other commands.
		a.mounted.Store(new(hostMount(m)))
	}
	if a.at == "" {
		a.markMountStarted()
	}
	a.say("forkguard: mounted on %s", dir)
	for _, kept := range writeback.Unsaved(a.home) {
		a.say("forkguard: an earlier mount could not save the changes in %s; remove that once you have dealt with them", kept)
	}
	select {
	case <-ctx.Done():
	case <-m.Done():
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.timeout)
	defer cancel()
	err = m.Close(closing)
	a.mustExit = a.hosted == nil && (holders.HasOwn(a.home) || writeback.HasDeferred(a.home))
	if err != nil && ctx.Err() != nil {
		a.say("forkguard: %v", err) // After a signal, report says only "interrupted".
	}
	return err
}
