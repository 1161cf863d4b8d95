// Package target adapts the systems that a trace can be replayed on: Forkguard,
// and as yardsticks etcd and any mounted directory.
package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"syscall"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/report"
)

// A System makes clients.
type System interface {
	// Connect returns one more client for each place, with nothing in its caches.
	Connect(ctx context.Context, places []Place) ([]Client, error)
}

// A Place says how a client reaches the servers.
type Place bool

const (
	Near Place = false // by plain TCP
	Far  Place = true  // by the system's Dialer
)

// A Dialer replaces plain TCP, unless it is nil.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

func (d Dialer) from(place Place) Dialer {
	if place == Near {
		return nil
	}
	return d
}

func (d Dialer) connect(ctx context.Context, addr string) (net.Conn, error) {
	if d != nil {
		return d(ctx, addr)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// A Client is one user's access to a system. It is safe for concurrent use.
//
// An update that succeeds returns its place in the order of all updates.
// Errors are those that Outcome understands.
type Client interface {
	Read(ctx context.Context, path string, w io.Writer) error
	// Stat returns a file's size, or check.SizeOfDir.
	Stat(ctx context.Context, path string) (size int64, err error)
	// List tells answer of each entry.
	List(ctx context.Context, path string, answer *check.Record) error

	Write(ctx context.Context, path string, content *check.Content) (place uint64, err error)
	Rename(ctx context.Context, from, to string) (place uint64, err error)
	Remove(ctx context.Context, path string) (place uint64, err error)
	Mkdir(ctx context.Context, path string) (place uint64, err error)

	// Plant makes part of the starting tree, in order, as fast as it can.
	Plant(ctx context.Context, seeds []Seed) error

	// Usage is what the client has cost so far. It works after Close too.
	Usage() Usage
	Close(ctx context.Context) error
}

// A Seed is a file of the starting tree, or a directory if its Size is
// check.SizeOfDir.
type Seed struct {
	Path string
	check.Content
}

// Usage is zero where a system does not measure it.
type Usage struct {
	Overhead     int64 // bytes both ways, less file contents and listings
	SaveOverhead int64 // the part of that spent on updates
	Reads        int64 // lookups and pages of listings
	LeasedReads  int64 // those of them that needed no server
	RoundTrips   int64
	Syncs        int64 // of the client's own disk
	Stages       report.Stages
	Alarm        error
}

// ErrNoEffect marks the failure of an update that is sure not to apply.
var ErrNoEffect = errors.New("nothing was changed")

// ErrShed is the failure of an operation that a client did not send, because of an overload.
var ErrShed = fmt.Errorf("the servers are overloaded (%w)", ErrNoEffect)

// Outcome sorts the errors of a Client.
func Outcome(err error, update bool) check.Outcome {
	switch {
	case err == nil:
		return check.OK
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR):
		return check.Missing
	case errors.Is(err, syscall.ENOTEMPTY): // which is also an fs.ErrExist
		return check.NotEmpty
	case errors.Is(err, fs.ErrExist):
		return check.Exists
	case errors.Is(err, errors.ErrUnsupported):
		return check.Unsupported
	case !update, errors.Is(err, ErrNoEffect):
		return check.Failed
	}
	return check.Unknown
}
