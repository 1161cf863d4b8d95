package cli

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/sys/heap"
)

const minSecret = 16

func newCacheServe(a *app) *cobra.Command {
	var port guardedPort
	var stale time.Duration
	cmd := &cobra.Command{
		Use:   "serve PATH",
		Short: "Serve a build cache over HTTP, for Bazel, ccache and sccache",
		Long: `Serve the build cache in PATH until signalled, and print its address. It answers the
programs of this account on this machine, and no web page. Others need its secret.` + cacheHelp,
		Example: "  read -r url < <(forkguard cache serve /cache/bazel) && bazel build --remote_cache=$url //...",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			dir := remote(args[0])
			if err := a.prepareCache(cmd, dir); err != nil {
				return err
			}
			if stale < 0 || stale > buildcache.MaxStale {
				return usagef("--stale must be from 0 to %v", buildcache.MaxStale)
			}
			release, err := port.keep(a, "serve the cache")
			if err != nil {
				return err
			}
			defer release()
			if a.hosted == nil { // or else the heap is its host's
				defer heap.Headroom(32<<20, 100)()
			}
			promises := buildcache.NewPromises(a.move.brought, a.move.guest.Luggage)
			a.move.luggage = promises
			return a.stayAndMove(cmd, func(serving context.Context, c *client.Client) error {
				return a.withCache(dir, stale, promises, func(_ context.Context, store *buildcache.Store) error {
					return a.serveHTTP(serving, store, &port)
				})(cmd.Context(), c) // What it has taken is saved before it gives way.
			})
		},
	}
	port.addTo(cmd)
	// --stale saves each hit its lookup, which can halve a warm build's time. It is off because an entry that was
	// removed as bad is then still served for a while. Turn it on far from the servers, for a cache that is written all
	// the time; a quiet one gets the same from a lease. See journal/build-caches.md.
	cmd.Flags().DurationVar(&stale, "stale", 0, "for faster hits, let an entry be found for this long after others replace or remove it, such as 10m")
	a.monitorFlag(cmd)
	return cmd
}

func (a *app) readSecret(file string) (string, error) {
	if file == "" {
		return "", nil
	}
	local, err := a.local(file)
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(local)
	secret := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if err == nil && (len(secret) < minSecret || strings.ContainsAny(secret, "/?#% \n")) {
		err = fmt.Errorf("%s must hold one word of at least %d letters and digits", file, minSecret)
	}
	return secret, err
}

func (a *app) serveHTTP(ctx context.Context, store *buildcache.Store, port *guardedPort) error {
	server, err := port.server(a)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer stop()
	checking.Go(func() { // which also connects before the first request
		if _, err := store.Writable(ctx); buildcache.IsDenial(err) {
			stop() // closing the store says why
		}
	})
	return server.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.StripPrefix(server.Prefix(r), store).ServeHTTP(w, r)
	}))
}
