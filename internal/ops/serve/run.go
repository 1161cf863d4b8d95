package serve

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/ops/monitor"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// Run checks the configuration, and then is a node until ctx ends.
func (c *Config) Run(ctx context.Context, logTo io.Writer) error {
	for {
		err := c.runOnce(ctx, logTo)
		if !errors.Is(err, node.ErrRestart) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

func (c *Config) runOnce(ctx context.Context, logTo io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	config, level, err := c.check()
	if err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: level}
	config.Logger = slog.New(slog.NewTextHandler(logTo, options))
	if c.LogFormat == "json" {
		config.Logger = slog.New(slog.NewJSONHandler(logTo, options))
	}
	const fix = "stop what is using it, or choose another address of this machine"
	if config.Listener, err = net.Listen("tcp", c.Listen); err != nil {
		return badField("listen", "%v", err, fix)
	}
	defer config.Listener.Close()
	mux := http.NewServeMux()
	if c.Monitor != "" {
		l, err := net.Listen("tcp", c.Monitor)
		if err != nil {
			return badField("monitor", "%v", err, fix)
		}
		defer monitor.Serve(l, mux)()
	}
	return Node(ctx, config, mux)
}

// Node runs a node until ctx ends, and adds its metrics and health checks to mux.
func Node(ctx context.Context, config node.Config, mux *http.ServeMux) error {
	heap.HugePages(ctx, 4<<30)
	defer heap.ForNode()()
	config.Stopping = ctx.Done()
	config.SpareAmendments = func(yield func(format.Amendment) bool) { device.EachKeptAmendment(config.DataDir, yield) }
	running, err := node.Start(config)
	if err != nil {
		return err
	}
	return Started(ctx, running, config, mux)
}

// Started is Node for one that the caller has started.
func Started(ctx context.Context, running *node.Node, config node.Config, mux *http.ServeMux) (err error) {
	monitor.Node(mux, running, config.DataDir, backupStamp(config.KeyFile))
	config.Logger.Info("serving", "addr", config.Listener.Addr().String())
	select {
	case <-ctx.Done():
		config.Logger.Info("stopping", "cause", context.Cause(ctx))
	case err = <-running.Failed():
	}
	return errors.Join(err, running.Close())
}
