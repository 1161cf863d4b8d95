package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Service sends a node's ledger, in frames. The ledger marks its own end.
const Service wire.Service = "forkguard3/backup"

const (
	dialTimeout  = 5 * time.Second
	stallTimeout = 30 * time.Second
)

// Serve answers a connection from another node's key with what write writes.
func Serve(conn *wire.Conn, write func(io.Writer) error) error {
	s := wire.NewStream(conn, stallTimeout)
	defer s.Close()
	return write(s)
}

func fetch(ctx context.Context, e *wire.Endpoint, n format.Node, read func(io.Reader) error, progress func(int64)) error {
	conn, err := e.DialWithin(ctx, dialTimeout, n.Addr, n.Key, Service)
	if err != nil {
		return err
	}
	s := wire.NewStream(conn, stallTimeout)
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	return read(download{s, progress})
}

// A download is a ledger on its way from a node.
type download struct {
	stream   *wire.Stream
	progress func(int64)
}

func (d download) Read(b []byte) (int, error) {
	n, err := d.stream.Read(b)
	if d.progress(int64(n)); err != nil {
		return n, fmt.Errorf("the node is not ready, or does not know this key: %v", err)
	}
	return n, nil
}
