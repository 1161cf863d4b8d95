// Package team lets the processes that share a trace keep in step and pool
// their results. Share 0 listens, and the others connect to it. There is no
// authentication: it is for a test network.
package team

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Team is one process's view of all that share a trace.
type Team struct {
	Share, Size int
	links       []link // share 0 has one to each other share, and they one to it
}

type link struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLink(c net.Conn) link { return link{c, gob.NewEncoder(c), gob.NewDecoder(c)} }

// Alone returns a team of one.
func Alone() *Team { return &Team{Size: 1} }

// Host gathers a team as its share 0, and closes l.
func Host(ctx context.Context, l net.Listener, size int) (*Team, error) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	t := &Team{Size: size, links: make([]link, size-1)}
	for range t.links {
		if err := t.admit(l); err != nil {
			t.Close()
			return nil, err
		}
	}
	return t, nil
}

func (t *Team) admit(l net.Listener) error {
	c, err := l.Accept()
	if err != nil {
		return err
	}
	var other Team
	to := newLink(c)
	c.SetDeadline(time.Now().Add(time.Minute))
	if err := to.Decode(&other); err != nil || other.Size != t.Size || other.Share < 1 || other.Share >= t.Size || t.links[other.Share-1].Conn != nil {
		c.Close()
		return fmt.Errorf("%s is not a new member of a team of %d: it says share %d/%d", c.RemoteAddr(), t.Size, other.Share, other.Size)
	}
	t.links[other.Share-1] = to
	return c.SetDeadline(time.Time{})
}

// Join connects to share 0 at addr, waiting for it to listen.
func Join(ctx context.Context, addr string, share, size int) (*Team, error) {
	for {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			t := &Team{share, size, []link{newLink(c)}}
			return t, t.links[0].Encode(t)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("meeting share 0: %w", err)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// Close makes the others' next exchange fail.
func (t *Team) Close() {
	for _, l := range t.links {
		if l.Conn != nil {
			l.Close()
		}
	}
}

// Owns deals out numbered things among the shares.
func (t *Team) Owns(i int) bool { return i%t.Size == t.Share }

// Wait returns when every share has called it, on all of them within about a
// network's delay.
func (t *Team) Wait(ctx context.Context) error {
	_, err := Exchange(ctx, t, true)
	return err
}

// Exchange returns every share's value, in the order of the shares. All must
// call it at the same point.
func Exchange[T any](ctx context.Context, t *Team, own T) ([]T, error) {
	if t.Size == 1 {
		return []T{own}, nil
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(own); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, t.Close)()
	parts, err := t.exchange(encoded.Bytes())
	if err != nil {
		return nil, fmt.Errorf("lost touch with another share: %w", err)
	}
	all := make([]T, t.Size)
	for i, part := range parts {
		if err := gob.NewDecoder(bytes.NewReader(part)).Decode(&all[i]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (t *Team) exchange(own []byte) ([][]byte, error) {
	parts := make([][]byte, t.Size)
	if t.Share != 0 {
		err := t.links[0].Encode(own)
		for i := 0; i < t.Size && err == nil; i++ {
			err = t.links[0].Decode(&parts[i])
		}
		return parts, err
	}
	parts[0] = own
	for i, l := range t.links {
		if err := l.Decode(&parts[i+1]); err != nil {
			return nil, err
		}
	}
	var g errgroup.Group
	for _, l := range t.links {
		g.Go(func() (err error) {
			for i := 0; i < t.Size && err == nil; i++ {
				err = l.Encode(parts[i])
			}
			return err
		})
	}
	return parts, g.Wait()
}
