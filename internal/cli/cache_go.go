package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/access/buildcache/gocache"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
)

func newCacheGo(a *app) *cobra.Command {
	var backend, confirm bool
	cmd := &cobra.Command{
		Use:     "go PATH",
		Short:   "Be the go command's build cache",
		Long:    "Keep Go's build cache in PATH. The go command starts this, and fails at its end if the\nservers have tampered." + cacheHelp,
		Example: `  GOCACHEPROG="forkguard cache go /cache/go" go build ./...`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := remote(args[0])
			if err := a.prepareCache(cmd, dir); err != nil {
				return err
			}
			if confirm {
				return a.confirmHome(cmd)
			}
			home, err := a.homeDir()
			if err != nil {
				return err
			}
			// Caches may have different writers, so their entries are kept apart here too.
			disk := gocache.Disk(filepath.Join(home, "go-cache", fmt.Sprintf("%.8x", sha256.Sum256([]byte(dir)))))
			if !backend {
				return a.serveGo(cmd.Context(), disk, a.jobHome != "" || client.IsJob(home))
			}
			return a.serveGoBackend(cmd, dir, disk)
		},
	}
	cmd.Flags().BoolVar(&backend, "backend", false, "be the half that needs the home")
	cmd.Flags().MarkHidden("backend")
	cmd.Flags().BoolVar(&confirm, "confirm", false, "only wait until the home's results are confirmed")
	cmd.Flags().MarkHidden("confirm")
	return cmd
}

func (a *app) serveGo(ctx context.Context, disk gocache.Disk, isJob bool) error {
	backend := &gocache.Backend{Patience: a.timeout, Warn: a.warnOfCache}
	backend.Run = func(in io.Reader, out io.Writer) error { return a.runGoPart(ctx, "--backend=true", in, out) }
	if isJob {
		backend.Confirm = func() error {
			err := a.runGoPart(ctx, "--confirm=true", strings.NewReader(""), io.Discard)
			if err == client.ErrNoAnswer {
				return errCacheUnconfirmed
			}
			return err
		}
	}
	err := gocache.Serve(a.stdin, a.stdout, disk, backend)
	if a.stdout == os.Stdout {
		os.Stdout.Close() // the go command waits for that
	}
	backend.Wait()
	if errors.Is(err, errCacheUnconfirmed) {
		return exitCode(exitNoAnswer)
	}
	return err
}

var errCacheUnconfirmed = errors.New("the history that this job's build cache comes from is not confirmed: see above")

// confirmHome ends soon whatever the servers do, as "note" does. So even a "put" takes it as a guest.
func (a *app) confirmHome(cmd *cobra.Command) error {
	a.swapsNotes, a.offline = true, true
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		return a.awaitConfirmation(context.WithoutCancel(ctx), c.ConfirmHome)
	})
}

// A reportedError stands for one that has been explained on standard error.
type reportedError struct {
	text string
	code exitCode
}

func (e reportedError) Error() string { return e.text }
func (e reportedError) Unwrap() error { return e.code }

// runGoPart runs this command again with one more flag, here or in the home's host.
func (a *app) runGoPart(ctx context.Context, flag string, in io.Reader, out io.Writer) error {
	back := &app{args: append([]string{flag}, a.args...), dir: a.dir, umask: a.umask, stdin: in, stdout: out, stderr: a.stderr}
	switch code := exitCode(back.run(ctx)); {
	case code == exitTampering:
		return reportedError{"the build cache's servers were caught tampering: see above", code}
	case code == exitNoAnswer || ctx.Err() != nil:
		return client.ErrNoAnswer
	case code != 0:
		return reportedError{"the build cache cannot be used: see above", code}
	}
	return nil
}

// serveGoBackend returns nil, and is then started again, if its host has ended or it has given way.
func (a *app) serveGoBackend(cmd *cobra.Command, dir string, disk gocache.Disk) error {
	wanted, giveWay := context.WithCancel(cmd.Context())
	defer giveWay()
	a.brief = true
	a.giveWay = giveWay
	// The local folder keeps an entry for days after it has been replaced, so a fresher lookup would gain nothing.
	serve := func(holding context.Context, c *client.Client) error {
		return a.withCache(dir, buildcache.MaxStale, nil, func(_ context.Context, store *buildcache.Store) error {
			ctx, stop := context.WithCancel(holding) // which has the fences of the home's locks
			defer stop()
			defer context.AfterFunc(wanted, stop)()
			var checking sync.WaitGroup
			checking.Go(func() { store.Writable(ctx) }) // which warns if PATH is no cache
			gocache.ServeBackend(ctx, a.stdin, a.stdout, disk, store)
			checking.Wait()
			return nil
		})(holding, c)
	}
	err := a.stayWithClient(cmd, serve)
	if wanted.Err() != nil && cmd.Context().Err() == nil {
		time.Sleep(4 * askEvery) // for the other to take the home
	}
	if errors.Is(err, cmdproxy.ErrHostGone) {
		return nil
	}
	return err
}
