//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A mount that defers changes runs in a network of its own, where the recorder listens at
// the nodes' addresses and passes everything on. While a file says so, nothing passes.

func (s site) cutFile(m machine) string { return s.log(m.Name + ".cut") }

// cutOff cuts a machine's cable, until heal is called.
func (s site) cutOff(m machine) (heal func()) {
	os.WriteFile(s.cutFile(m), nil, 0o644)
	return func() { os.Remove(s.cutFile(m)) }
}

// plugIn moves the calling goroutine into such a network for good, with the processes that it starts.
func (s *stage) plugIn(m machine) error {
	var spec struct{ Addrs []string }
	text, err := os.ReadFile(filepath.Join(s.cluster(), "cluster.json"))
	if err := errors.Join(err, json.Unmarshal(text, &spec)); err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := errors.Join(unix.Unshare(unix.CLONE_NEWNET), raiseLoopback()); err != nil {
		return err
	}
	for _, addr := range spec.Addrs {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		go func() {
			for near, err := l.Accept(); err == nil; near, err = l.Accept() {
				go s.connect(m, near, addr)
			}
		}()
	}
	return nil
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

func (s *stage) connect(m machine, near net.Conn, addr string) {
	defer near.Close()
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	carry := func(to, from net.Conn) {
		defer to.Close()
		for data := make([]byte, 64<<10); ; {
			n, err := from.Read(data)
			for unix.Access(s.cutFile(m), unix.F_OK) == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if _, writeErr := to.Write(data[:n]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go carry(far, near)
	carry(near, far)
}
