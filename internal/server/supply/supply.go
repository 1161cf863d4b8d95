// Package supply carries the requests of a ledger that lacks a part of its history, and their answers.
// Each has a connection of its own.
package supply

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
)

// Service is for nodes' keys. It is sent a call, and streams one byte and then the ledger's answer.
// That byte is 1 if the node has a further ledger.
const Service wire.Service = "forkguard3/supply"

const (
	firstDialTimeout = 5 * time.Second
	maxDialTimeout   = 40 * time.Second
	stallTimeout     = 15 * time.Second
)

// A call is a request to one of a node's ledgers. The one in use comes first, and then those that it has set aside.
type call struct {
	ledger  uint32
	request *catchup.Request
}

func (c *call) Code(coder *codec.Coder) {
	codec.Uint(coder, &c.ledger)
	c.request.Code(coder)
}

// Serve answers the call on a connection. It ends soon after ctx does.
func Serve(ctx context.Context, conn *wire.Conn, ledgers []catchup.GiveFunc) error {
	stream := wire.NewStream(conn, stallTimeout)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	c := call{request: new(catchup.Request)}
	_, body, err := conn.Recv()
	if err == nil {
		err = codec.Decode(body, &c)
	}
	if err != nil {
		return err
	}
	if int(c.ledger) >= len(ledgers) {
		return errors.New("there is no such ledger")
	}
	var hasMore byte
	if int(c.ledger)+1 < len(ledgers) {
		hasMore = 1
	}
	if _, err := stream.Write([]byte{hasMore}); err != nil {
		return err
	}
	return ledgers[c.ledger](stream, c.request)
}

// A Client asks other nodes. It is safe for concurrent use.
type Client struct {
	Endpoint *wire.Endpoint
	timeouts atomic.Uint32
}

// Source returns a node as a source, for as long as ctx lasts.
func (c *Client) Source(ctx context.Context, node format.Node) catchup.Source {
	return func(r *catchup.Request, read func(io.Reader) bool) error {
		for next := (call{request: r}); ; next.ledger++ {
			goOn, err := c.ask(ctx, node, &next, read)
			if err != nil {
				return fmt.Errorf("node %d: %w", node.ID, err)
			}
			if !goOn {
				return nil
			}
		}
	}
}

// ask reports whether the node's next ledger should be asked.
func (c *Client) ask(ctx context.Context, node format.Node, call *call, read func(io.Reader) bool) (goOn bool, err error) {
	conn, err := c.dial(ctx, node)
	if err != nil {
		return false, err
	}
	stream := wire.NewStream(conn, stallTimeout)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	if err := conn.Send(0, call); err != nil {
		return false, err
	}
	var hasMore [1]byte
	if _, err := io.ReadFull(stream, hasMore[:]); err != nil {
		return false, err
	}
	return !read(stream) && hasMore[0] == 1, nil
}

// dial gives a node twice as long after each handshake that has timed out, unless another node's has been quicker since.
// So a dead node costs little, and a slow link does not keep this one from catching up.
func (c *Client) dial(ctx context.Context, node format.Node) (*wire.Conn, error) {
	timeout := min(firstDialTimeout<<c.timeouts.Load(), maxDialTimeout)
	began := time.Now()
	dialing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := c.Endpoint.Dial(dialing, node.Addr, node.Key, Service)
	switch {
	case err == nil && time.Since(began) < firstDialTimeout/2:
		c.timeouts.Store(0)
	case err != nil && dialing.Err() != nil && timeout < maxDialTimeout:
		c.timeouts.Add(1)
	}
	return conn, err
}
