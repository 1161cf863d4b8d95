//go:build linux

// Far runs a command in a network namespace of its own, from which it can reach
// some loopback addresses with a delay. It needs root, but no netem in the kernel.
//
//	far -delay 20ms -to 127.0.0.1:7000,127.0.0.2:7000 COMMAND...
package main

import (
	"context"
	"flag"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/bench"
)

func main() {
	delay := flag.Duration("delay", 20*time.Millisecond, "what is added to each round trip")
	to := flag.String("to", "", "the addresses that the command can reach, with commas between them")
	flag.Parse()
	if flag.NArg() == 0 || *delay <= 0 {
		log.Fatal("usage: far -delay DURATION -to ADDRESSES COMMAND...")
	}
	// Only this thread enters the namespace, so other goroutines dial outside it.
	runtime.LockOSThread()
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		log.Fatal(err)
	}
	run("ip", "link", "set", "lo", "up")
	for addr := range strings.SplitSeq(*to, ",") {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			log.Fatal(err)
		}
		go serve(listener, *delay)
	}
	run(flag.Args()...)
}

func run(args ...string) {
	command := exec.Command(args[0], args[1:]...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	if err := command.Run(); err != nil {
		log.Fatal(err)
	}
}

func serve(listener net.Listener, delay time.Duration) {
	for {
		inside, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go forward(inside, delay)
	}
}

// forward joins a connection to the same address outside the namespace.
func forward(inside net.Conn, delay time.Duration) {
	defer inside.Close()
	outside, err := bench.Delayed(delay)(context.Background(), inside.LocalAddr().String())
	if err != nil {
		log.Print(err)
		return
	}
	go func() {
		defer outside.Close()
		io.Copy(outside, inside)
	}()
	io.Copy(inside, outside)
}
