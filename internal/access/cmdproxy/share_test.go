package cmdproxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func serve(t *testing.T, run func(context.Context, Request, Streams) int) (home string) {
	home = filepath.Join(t.TempDir(), strings.Repeat("long", 40))
	os.Mkdir(home, 0o700)
	stop, err := Host{Accept: func(r Request) bool { return !r.Endless }, Run: run}.Serve(t.Context(), home)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return home
}

func TestRelay(t *testing.T) {
	home := serve(t, func(_ context.Context, r Request, s Streams) int {
		io.Copy(s.Out, s.In)
		fmt.Fprint(s.Err, r.Command)
		return 7
	})
	if Ask(t.Context(), home, Request{Endless: true}) != nil || Ask(t.Context(), t.TempDir(), Request{}) != nil {
		t.Fatal("a command was accepted against the host's will, or with no host")
	}
	data := make([]byte, 3*chunk+5)
	rand.Read(data)
	var out, said bytes.Buffer
	visit := Ask(t.Context(), home, Request{Command: []string{"a", "b"}})
	code, err := visit.Relay(t.Context(), Streams{In: bytes.NewReader(data), Out: &out, Err: &said})
	if code != 7 || err != nil || !bytes.Equal(out.Bytes(), data) || said.String() != "[a b]" {
		t.Fatalf("exit %d, %v, %d bytes, said %q", code, err, out.Len(), &said)
	}
}

func TestDeadGuestIsNotEndOfInput(t *testing.T) {
	read := make(chan error)
	home := serve(t, func(_ context.Context, _ Request, s Streams) int {
		_, err := io.ReadAll(s.In)
		read <- err
		return 0
	})
	visit := Ask(t.Context(), home, Request{})
	visit.link.receive()
	visit.link.Close()
	if err := <-read; err == nil {
		t.Fatal("the input looked whole")
	}
}

func TestInterrupt(t *testing.T) {
	home := serve(t, func(ctx context.Context, _ Request, s Streams) int {
		if _, err := io.ReadAll(s.In); errors.Is(err, context.Canceled) && ctx.Err() != nil {
			return 9
		}
		return 0
	})
	never, _ := io.Pipe()
	defer never.Close()
	ctx, cancel := context.WithCancel(t.Context())
	visit := Ask(ctx, home, Request{})
	cancel()
	if code, err := visit.Relay(ctx, Streams{In: never, Out: io.Discard, Err: io.Discard}); code != 9 {
		t.Fatalf("exit %d, %v", code, err)
	}
}

func TestProcessesOfTwoProtocolsRunNothingForEachOther(t *testing.T) {
	home := serve(t, func(context.Context, Request, Streams) int {
		t.Error("a command has run")
		return 0
	})
	var c net.Conn
	if err := atSocket(home, func(name string) (err error) { c, err = net.Dial("unix", name); return err }); err != nil {
		t.Fatal(err)
	}
	older := &Visit{link: newLink(c), protocol: protocol}
	older.link.send(Request{})
	var said bytes.Buffer
	if code, err := older.Relay(t.Context(), Streams{Err: &said}); code != 1 || !strings.Contains(said.String(), "another version") {
		t.Errorf("exit %d, %v, said %q", code, err, &said)
	}
	if _, err := (&Visit{link: newLink(c)}).Relay(t.Context(), Streams{}); err != ErrOtherProtocol {
		t.Errorf("with an older host it has ended with %v", err)
	}
}
