package cmdproxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
)

// ErrHostGone means that the host ended in the middle of a command.
var ErrHostGone = errors.New("the process that holds this home ended while it ran the command; an update may still apply")

// A Visit is a command that a host has accepted.
type Visit struct {
	link     *link
	bookmark string
	movesOn  bool
}

// Bookmark reports, after Relay, whether the command is to go on elsewhere, and from where.
func (v *Visit) Bookmark() (bookmark string, movesOn bool) { return v.bookmark, v.movesOn }

// Claim asks the home's host, if it has one, to give the home up.
func Claim(ctx context.Context, home string) {
	if visit := Ask(ctx, home, Request{Claims: true, Files: FilesID()}); visit != nil {
		visit.link.Close()
	}
}

// Ask offers a command to the home's host. It returns nil if there is no host
// or it declines, and then the command has not started.
func Ask(ctx context.Context, home string, r Request) *Visit {
	var c net.Conn
	err := atSocket(home, func(name string) (err error) {
		c, err = new(net.Dialer).DialContext(ctx, "unix", name)
		return err
	})
	if err != nil {
		return nil
	}
	defer context.AfterFunc(ctx, func() { c.Close() })()
	freeIfKilled(c, home)
	l := newLink(&lender{c.(*net.UnixConn), r.port})
	if l.send(r) == nil {
		if m, err := l.receive(); err == nil && m.Kind == accepted {
			return &Visit{link: l, bookmark: r.Bookmark}
		}
	}
	c.Close()
	return nil
}

// Relay connects the command to s until it ends, and returns its exit code.
// Ending ctx interrupts the command.
func (v *Visit) Relay(ctx context.Context, s Streams) (int, error) {
	defer v.link.Close()
	defer context.AfterFunc(ctx, func() { v.link.send(message{Kind: interrupted}) })()
	wanted := make(chan struct{}, 1)
	defer close(wanted)
	go v.feed(s.In, wanted)
	for {
		m, err := v.link.receive()
		if err != nil {
			return 0, ErrHostGone
		}
		switch m.Kind {
		case stdout:
			if _, err := s.Out.Write(m.Data); err != nil {
				return 0, err
			}
		case stderr:
			s.Err.Write(m.Data)
		case wantInput:
			wanted <- struct{}{}
		case bookmark:
			v.bookmark = m.Bookmark
			if err := WriteLines(s.Out, m.Data); err != nil {
				return 0, err
			}
		case luggage:
			s.Luggage.Write(m.Data)
		case movesOn:
			v.movesOn = true
		case exited:
			return m.Code, nil
		}
	}
}

// WriteLines writes each line by itself, so that no other writer to a pipe comes inside one.
func WriteLines(out io.Writer, lines []byte) error {
	for line := range bytes.Lines(lines) {
		if _, err := out.Write(line); err != nil {
			return err
		}
	}
	return nil
}

func (v *Visit) feed(in io.Reader, wanted <-chan struct{}) {
	buffer := make([]byte, chunk)
	for range wanted {
		n, err := io.ReadAtLeast(in, buffer, 1)
		switch err {
		case nil:
			v.link.send(message{Kind: input, Data: buffer[:n]})
		case io.EOF:
			v.link.send(message{Kind: inputEnded})
		default:
			v.link.send(message{Kind: inputFailed, Data: []byte(err.Error())})
		}
	}
}
