package gocache

import (
	"context"
	"errors"
	"io"
	"net/rpc"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
)

const (
	fetchMethod   = "Copier.Fetch"
	publishMethod = "Copier.Publish"
	ensureMethod  = "Copier.Ensure"
	useMethod     = "Copier.Use"
	refusesMethod = "Copier.Refuses"
	pingMethod    = "Copier.Ping"
)

// A Store is the shared cache. See [buildcache.Store].
type Store interface {
	Get(ctx context.Context, key string, found func(buildcache.Entry) io.Writer) error
	Put(ctx context.Context, key string, r io.Reader) error
	Wants(ctx context.Context, key string) bool
	Admit(ctx context.Context) error
	Silent() bool
}

// ServeBackend copies the entries that a front asks for, until its input or ctx ends.
func ServeBackend(ctx context.Context, in io.Reader, out io.Writer, disk Disk, store Store) {
	server := rpc.NewServer()
	server.Register(&Copier{ctx: ctx, disk: disk, store: store})
	// A read of in cannot be interrupted, but one of a pipe can.
	calls, relayed := io.Pipe()
	defer calls.Close()
	defer context.AfterFunc(ctx, func() { relayed.Close() })()
	go func() {
		io.Copy(relayed, in)
		relayed.Close()
	}()
	server.ServeConn(duplex{calls, out, io.NopCloser(nil)})
}

type duplex struct {
	io.Reader
	io.Writer
	io.Closer
}

// A Copier is the RPC service of the back. The store warns of its own trouble, so
// a call fails only if the back is ending, and then it should be made again.
type Copier struct {
	ctx   context.Context
	disk  Disk
	store Store
	// tampered ends all fetching, since each false block takes a second or more to give up on.
	tampered atomic.Bool
}

func keyOf(action ID) string { return "go-" + action.String() }

// Fetch copies an entry to the local folder, if the shared cache has it.
func (c *Copier) Fetch(action ID, _ *bool) error {
	if c.tampered.Load() {
		return nil
	}
	_, err := c.disk.put(action, nil, fetched, func(w io.Writer) (written time.Time, err error) {
		err = c.store.Get(c.ctx, keyOf(action), func(e buildcache.Entry) io.Writer {
			written = e.Written
			return w
		})
		return written, err
	})
	if errors.Is(err, client.ErrTampering) {
		c.tampered.Store(true)
	}
	return c.ctx.Err()
}

// Publish copies an entry to the shared cache, if this device may write there.
func (c *Copier) Publish(action ID, _ *bool) error {
	entry, found := c.disk.get(action)
	if !found {
		return nil
	}
	c.disk.read(entry.Output, func(output io.Reader) error { return c.store.Put(c.ctx, keyOf(action), output) })
	return c.ctx.Err()
}

// Ensure is Publish for an entry that the shared cache may have already.
func (c *Copier) Ensure(action ID, reply *bool) error {
	if c.store.Wants(c.ctx, keyOf(action)) {
		return c.Publish(action, reply)
	}
	return c.ctx.Err()
}

// Use is Ensure for an entry that this device has not built. If the shared cache lacks it, it may have been removed
// as bad. So it is not put back, but is built afresh the next time.
func (c *Copier) Use(action ID, _ *bool) error {
	if c.store.Wants(c.ctx, keyOf(action)) {
		c.disk.dropFetched(action)
	}
	return c.ctx.Err()
}

// Refuses says whether the device has an alarm, or may not read the cache.
func (c *Copier) Refuses(_ ID, refuses *bool) error {
	*refuses = c.store.Admit(c.ctx) != nil
	return c.ctx.Err()
}

// Ping shows that the back is running, and says whether the servers are silent.
func (c *Copier) Ping(_ ID, silent *bool) error {
	*silent = c.store.Silent()
	return nil
}
