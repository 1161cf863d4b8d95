package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func connect(t *testing.T) (l net.Listener, near, far net.Conn) {
	l, err := Listen()
	expect(t, err, nil)
	near, err = Dial(t.Context(), l.Addr().String())
	expect(t, err, nil)
	far, err = l.Accept()
	expect(t, err, nil)
	return l, near, far
}

func TestWhatWasWrittenArrivesBeforeTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, near, far := connect(t)
		sent := time.Now()
		io.WriteString(near, "one ")
		io.WriteString(near, "two")
		near.Close()
		if got, err := io.ReadAll(far); string(got) != "one two" || err != nil || time.Since(sent) != Latency {
			t.Errorf("read %q after %v: %v", got, time.Since(sent), err)
		}
		_, err := io.WriteString(far, "late")
		expect(t, err, syscall.EPIPE)
	})
}

func TestADeadlineOrACloseEndsARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, near, _ := connect(t)
		time.AfterFunc(time.Second, func() { near.SetDeadline(time.Now().Add(time.Second)) })
		_, err := near.Read(make([]byte, 1))
		expect(t, err, os.ErrDeadlineExceeded)
		near.SetDeadline(time.Time{})
		time.AfterFunc(time.Second, func() { near.Close() })
		_, err = near.Read(make([]byte, 1))
		expect(t, err, net.ErrClosed)
	})
}

func TestAnAddressIsTakenUntilItsListenerCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _, _ := connect(t)
		addr := l.Addr().String()
		_, err := ListenAt(addr)
		expect(t, err, syscall.EADDRINUSE)
		l.Close()
		_, err = Dial(t.Context(), addr)
		expect(t, err, syscall.ECONNREFUSED)
		_, err = ListenAt(addr)
		expect(t, err, nil)
	})
}
