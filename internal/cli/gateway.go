package cli

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/gateway"
	"forkguard.dev/forkguard/internal/access/transfer"
)

func init() { register(groupFiles, newGateway) }

func newGateway(a *app) *cobra.Command {
	var port guardedPort
	var options gateway.Options
	cmd := &cobra.Command{
		Use:   "gateway PATH",
		Short: "Serve a directory over HTTP and WebDAV, for curl, pip, npm, apt and the like",
		Long: `Serve the directory PATH until signalled, and print its address. Every answer is fresh
and verified. Symlinks are followed for as long as they stay inside PATH.

It answers the programs of this account on this machine, and no web page. Others need
its secret. Nothing can be changed without --write.`,
		Example:           "  read -r url < <(forkguard gateway /releases) && curl -fO $url/latest/tool.tar.gz",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			top := remote(args[0])
			if top == "" || slices.Contains(strings.Split(top, "/"), "..") {
				return usagef("PATH must name a directory, such as /releases")
			}
			release, err := port.keep(a, "serve the gateway")
			if err != nil {
				return err
			}
			defer release()
			locks := gateway.NewLocks(a.move.brought, a.move.guest.Luggage)
			a.move.luggage = locks
			return a.stayAndMove(cmd, func(ctx context.Context, c *client.Client) error {
				return a.serveGateway(ctx, c, top, &port, locks, options)
			})
		},
	}
	port.addTo(cmd)
	cmd.Flags().BoolVar(&options.Writable, "write", false, "let requests save, move and delete files")
	a.monitorFlag(cmd)
	return cmd
}

func (a *app) serveGateway(ctx context.Context, c *client.Client, top string, port *guardedPort, locks *gateway.Locks, options gateway.Options) error {
	if a.move.bookmark == "" {
		starting, cancel := context.WithTimeout(ctx, a.timeout)
		defer cancel()
		info, err := c.Stat(starting, top)
		if err == nil && !info.IsDir() {
			err = &client.Error{Op: "serve", Path: top, Kind: client.ErrNotDir}
		}
		if err != nil {
			return err
		}
	}
	server, err := port.server(a)
	if err != nil {
		return err
	}
	var saying sync.Mutex
	options.Patience = a.timeout
	options.Watch = func(request context.Context) (context.Context, transfer.Observer) {
		ctx, dog := newWatchdog(request, a.timeout)
		dog.follow(c.LastProgress, nil)
		return ctx, dogFeeder{dog}
	}
	options.Warn = func(err error) {
		saying.Lock()
		defer saying.Unlock()
		a.say("forkguard: %v", err)
	}
	options.Before = func(ctx context.Context, removes bool) error {
		if err := a.awaitMount(ctx); err != nil || !removes {
			return err
		}
		return a.checkNoLoss(ctx, c)
	}
	g := gateway.New(c, top, locks, options)
	err = server.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.Serve(w, r, server.Prefix(r))
	}))
	if alarm := c.Status().Alarm; alarm != nil {
		return alarm
	}
	return err
}

// A dogFeeder tells a watchdog of a transfer's progress, and shows none.
type dogFeeder struct{ dog *watchdog }

func (f dogFeeder) Found(int64)    {}
func (f dogFeeder) Skipped(error)  {}
func (f dogFeeder) Advanced(int64) { f.dog.feed() }
func (f dogFeeder) Local(n int)    { f.dog.hold(n) }
