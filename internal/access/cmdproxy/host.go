package cmdproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// maxGuests bounds the commands that run at once. Others wait to be accepted.
const maxGuests = 256

// Streams are a command's standard input, output and error.
type Streams struct {
	In       io.Reader
	Out, Err io.Writer
	// Luggage takes lines that the guest is to bring along when it moves.
	Luggage io.Writer
	// Only a host has these. Mark tells the guest how far the command has come with some output, which it gets whole or not at all.
	// MoveOn tells it to go on elsewhere once this run has ended.
	Mark   func(bookmark string, output []byte) error
	MoveOn func()
	// HangUpIn has all writes fail after a time. To the guest, the host has then gone.
	HangUpIn func(time.Duration)
}

// A Host runs commands for guests.
type Host struct {
	// Accept says whether to take a request. A guest that is turned away waits
	// for the home like anybody else.
	Accept func(Request) bool
	// Run runs a command and returns its exit code. ctx ends when the guest is
	// interrupted or gone.
	Run func(ctx context.Context, r Request, s Streams) int
}

// A reception counts a host's guests, and decides whether it has time for another.
type reception struct {
	sending atomic.Int32 // see link

	mu      sync.Mutex
	guests  int
	closing bool
	left    *sync.Cond // a guest has
}

// enter admits a guest. A host that is closing does so only while it waits to write to
// another, whose reader may have started this one and be waiting for it.
func (r *reception) enter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closing && (r.guests == 0 || r.sending.Load() == 0) {
		return false
	}
	r.guests++
	return true
}

func (r *reception) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.guests--
	r.left.Signal()
}

// close returns once the last guest has left.
func (r *reception) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closing = true
	for r.guests > 0 {
		r.left.Wait()
	}
}

// Serve starts serving on the home, whose lock the caller must hold. stop
// waits for the guests that are running, and takes only those that they may be
// waiting for. Ending ctx interrupts them, and then it takes no more.
func (h Host) Serve(ctx context.Context, home string) (stop func(), err error) {
	l, err := listen(home)
	if err != nil {
		return nil, err
	}
	var running sync.WaitGroup
	desk := new(reception)
	desk.left = sync.NewCond(&desk.mu)
	room := make(chan struct{}, maxGuests)
	running.Go(func() {
		for {
			room <- struct{}{}
			c, err := l.AcceptUnix()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			running.Go(func() {
				defer func() { <-room }()
				if err != nil { // out of descriptors, which passes
					time.Sleep(time.Second)
					return
				}
				h.attend(ctx, &borrower{UnixConn: c}, desk)
			})
		}
	})
	return func() {
		desk.close()
		os.Remove(filepath.Join(home, socketName))
		l.Close()
		running.Wait()
	}, nil
}

func listen(home string) (l *net.UnixListener, err error) {
	path := filepath.Join(home, socketName)
	os.Remove(path) // left by a host that was killed
	err = atSocket(home, func(name string) error {
		l, err = net.ListenUnix("unix", &net.UnixAddr{Name: name, Net: "unix"})
		return err
	})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false) // the short name is no longer valid
	if err := os.Chmod(path, 0o600); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (h Host) attend(ctx context.Context, c *borrower, desk *reception) {
	l := newLink(c)
	defer l.Close()
	l.sending = &desk.sending
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var r Request
	l.SetReadDeadline(time.Now().Add(5 * time.Second))
	err := l.in.Decode(&r)
	r.port = c.port
	defer r.port.Close()
	if err != nil || ctx.Err() != nil || !h.Accept(r) || !desk.enter() {
		return
	}
	defer desk.leave()
	l.SetReadDeadline(time.Time{})
	// An interrupted command gets to say so, unless the guest has stopped reading.
	context.AfterFunc(ctx, func() { l.SetWriteDeadline(time.Now().Add(10 * time.Second)) })
	if l.send(message{Kind: accepted, Code: protocol}) != nil {
		return
	}
	if r.Protocol != protocol {
		fmt.Fprintln(guestOutput{l, stderr}, "forkguard:", ErrOtherProtocol)
		l.send(message{Kind: exited, Code: 1})
		return
	}
	in := &guestInput{link: l, answers: make(chan message, 1), done: ctx.Done()}
	go func() {
		defer cancel()
		in.listen()
	}()
	mark := func(text string, output []byte) error {
		return l.send(message{Kind: bookmark, Bookmark: text, Data: output})
	}
	moveOn := func() { l.send(message{Kind: movesOn}) }
	hangUpIn := func(d time.Duration) { l.SetWriteDeadline(time.Now().Add(d)) }
	code := h.Run(ctx, r, Streams{in, guestOutput{l, stdout}, guestOutput{l, stderr}, guestOutput{l, luggage}, mark, moveOn, hangUpIn})
	l.send(message{Kind: exited, Code: code})
}

type guestOutput struct {
	*link
	kind kind
}

func (o guestOutput) Write(p []byte) (n int, err error) {
	for n < len(p) {
		data := p[n:min(n+chunk, len(p))]
		if err := o.send(message{Kind: o.kind, Data: data}); err != nil {
			return n, err
		}
		n += len(data)
	}
	return n, nil
}

type guestInput struct {
	link    *link
	answers chan message
	done    <-chan struct{}
	unread  []byte
	err     error
}

// listen returns when the guest is interrupted or gone.
func (in *guestInput) listen() {
	for {
		m, err := in.link.receive()
		if err != nil || m.Kind == interrupted {
			return
		}
		select {
		case in.answers <- m:
		case <-in.done:
			return
		}
	}
}

// Read returns io.EOF only if the guest says that its input has ended.
func (in *guestInput) Read(p []byte) (int, error) {
	for len(in.unread) == 0 {
		if in.err != nil {
			return 0, in.err
		}
		in.unread, in.err = in.ask()
	}
	n := copy(p, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}

func (in *guestInput) ask() ([]byte, error) {
	if err := in.link.send(message{Kind: wantInput}); err != nil {
		return nil, err
	}
	select {
	case <-in.done:
		return nil, context.Canceled
	case m := <-in.answers:
		switch m.Kind {
		case input:
			return m.Data, nil
		case inputEnded:
			return nil, io.EOF
		}
		return nil, errors.New(string(m.Data))
	}
}
