package cmdproxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// ErrHostGone means that the host ended in the middle of a command.
var ErrHostGone = errors.New("the process that holds this home ended while it ran the command; an update may still apply")

// ErrHostStalled means that a guest was interrupted, and has not waited for a host that does not answer.
var ErrHostStalled = errors.New("the process that holds this home does not answer; an update may still apply when it goes on")

// ErrOtherProtocol means that the command has not started.
var ErrOtherProtocol = errors.New("the process that holds this home, such as a mount, runs another version of forkguard: restart it with this one")

// stallAfter is how often a guest looks whether its host answers, and how long that may take. It decides only what is said,
// and whether a guest that is interrupted waits.
const stallAfter = 2 * time.Second

// A Visit is a command that a host has accepted.
type Visit struct {
	// OnStall, unless nil, is called during Relay whenever the host has stopped answering, as when it is suspended.
	OnStall func()

	home     string
	link     *link
	bookmark string
	movesOn  bool
	protocol int // the host's
}

// Bookmark reports, after Relay, whether the command is to go on elsewhere, and from where.
func (v *Visit) Bookmark() (bookmark string, movesOn bool) { return v.bookmark, v.movesOn }

// Claim asks the home's host, if it has one, to give the home up.
func Claim(ctx context.Context, home string) {
	if visit := Ask(ctx, home, Request{Claims: true, Files: FilesID(), Group: os.Getegid()}); visit != nil {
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
	if r.Protocol = protocol; l.send(r) == nil {
		if m, err := l.receive(); err == nil && m.Kind == accepted {
			return &Visit{home: home, link: l, bookmark: r.Bookmark, protocol: m.Code}
		}
	}
	c.Close()
	return nil
}

// Relay connects the command to s until it ends, and returns its exit code.
// Ending ctx interrupts the command.
func (v *Visit) Relay(ctx context.Context, s Streams) (int, error) {
	defer v.link.Close()
	if v.protocol != protocol {
		return 0, ErrOtherProtocol
	}
	defer context.AfterFunc(ctx, func() { v.link.send(message{Kind: interrupted}) })()
	wanted := make(chan struct{}, 1)
	defer close(wanted)
	go v.feed(s.In, wanted)
	relaying, end := context.WithCancelCause(context.WithoutCancel(ctx))
	var watching sync.WaitGroup
	defer watching.Wait()
	defer end(nil)
	watching.Go(func() {
		if v.awaitStallAndEnd(relaying, ctx) {
			end(ErrHostStalled)
			v.link.Close()
		}
	})
	for {
		m, err := v.link.receive()
		if err != nil {
			return 0, cmp.Or(context.Cause(relaying), ErrHostGone)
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

// awaitStallAndEnd returns true once the host does not answer and the guest's ctx has ended, and false when relaying ends.
func (v *Visit) awaitStallAndEnd(relaying, ctx context.Context) bool {
	for wasStalled := false; ; {
		select {
		case <-relaying.Done():
			return false
		case <-time.After(stallAfter):
		}
		isStalled := !v.hostAnswers(relaying)
		if isStalled { // This process may have been the one that was suspended.
			isStalled = !v.hostAnswers(relaying)
		}
		switch {
		case relaying.Err() != nil:
			return false
		case isStalled && ctx.Err() != nil:
			return true
		case isStalled && !wasStalled && v.OnStall != nil:
			v.OnStall()
		}
		wasStalled = isStalled
	}
}

// hostAnswers makes a claim that is from nobody, which any host turns down.
func (v *Visit) hostAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	if visit := Ask(ctx, v.home, Request{Claims: true}); visit != nil {
		visit.link.Close()
	}
	return ctx.Err() == nil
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
