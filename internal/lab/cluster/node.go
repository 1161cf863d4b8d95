package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/netcut"
	"forkguard.dev/forkguard/internal/ops/serve"
	"forkguard.dev/forkguard/internal/server/node"
)

// warmHistoryVariable is warm_history of node.toml, for these nodes. With 1s, any campaign, load or scenario reaches cold history.
const warmHistoryVariable = "FORKGUARD_DEV_WARM_HISTORY"

// RunNode makes this process node n until ctx ends: an ordinary node, on a
// network that can be cut. It writes a line to started once it listens.
func (c *Cluster) RunNode(ctx context.Context, n int, started io.Writer, log *slog.Logger) error {
	if err := c.check(n); err != nil {
		return err
	}
	recut := make(chan os.Signal, 1)
	signal.Notify(recut, cutSignal)
	if err := c.claim(n); err != nil {
		return err
	}
	var network netcut.Network
	c.applyCuts(n, &network)
	go func() {
		for range recut {
			c.applyCuts(n, &network)
		}
	}()
	for ctx.Err() == nil {
		if err := c.runOnce(ctx, n, &network, started, log); !errors.Is(err, node.ErrRestart) {
			return err
		}
		started = io.Discard
	}
	return nil
}

func (c *Cluster) runOnce(ctx context.Context, n int, network *netcut.Network, started io.Writer, log *slog.Logger) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	genesis, err := os.ReadFile(filepath.Join(c.dir, "genesis"))
	if err != nil {
		return err
	}
	join, err := c.join()
	if err != nil {
		return err
	}
	l, err := loopback.ListenAgain(c.realAddr(n))
	if err != nil {
		return err
	}
	mux, err := c.serveProfiles(ctx, n)
	if err != nil {
		return err
	}
	config := node.Config{
		KeyFile: c.NodePath(n, "key"), DataDir: c.NodePath(n, "data"), Genesis: genesis, Join: join,
		Listener: network.Listener(l), Dial: network.Dial, Logger: log, S3: c.spec.S3,
		Clock: func() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) },
	}
	if warm := os.Getenv(warmHistoryVariable); warm != "" {
		if config.WarmFor, err = time.ParseDuration(warm); err != nil {
			return fmt.Errorf("%s: %w", warmHistoryVariable, err)
		}
	}
	if c.spec.Hostile != nil {
		return c.runBetrayed(ctx, n, config, network, mux, started)
	}
	fmt.Fprintln(started, "listening")
	return serve.Node(ctx, config, mux)
}

// claim locks node n's folder for as long as this process lives.
func (c *Cluster) claim(n int) error {
	fd, err := syscall.Open(c.NodePath(n, "lock"), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
	if err != nil {
		return fmt.Errorf("opening node %d's lock: %w", n, err)
	}
	if err := syscall.FcntlFlock(uintptr(fd), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		return fmt.Errorf("node %d is running already: %w", n, err)
	}
	return replaceFile(c.NodePath(n, "pid"), strconv.Itoa(os.Getpid()))
}

func (c *Cluster) serveProfiles(ctx context.Context, n int) (*http.ServeMux, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	go http.Serve(l, mux)
	context.AfterFunc(ctx, func() { l.Close() })
	return mux, replaceFile(c.NodePath(n, "pprof"), l.Addr().String())
}
