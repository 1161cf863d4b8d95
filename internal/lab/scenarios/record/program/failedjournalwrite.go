//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"forkguard.dev/forkguard/client"
)

// failWrites has this process's writes at an offset, which only its journal makes, fail with EIO until heal is called.
func failWrites() (heal func()) {
	cmd := exec.Command("strace", "-f", "-o", "/dev/null", "-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EIO", "-p", fmt.Sprint(os.Getpid()))
	said := must(cmd.StderrPipe())
	check(cmd.Start())
	must(bufio.NewReader(said).ReadString('\n'))
	time.Sleep(300 * time.Millisecond)
	return func() { cmd.Process.Signal(os.Interrupt); cmd.Wait() }
}

func failedJournalWrite() {
	c := open("bob", client.Options{NoLeases: true, CacheBytes: -1})
	must(c.WriteFile(ctx, "/first", []byte("1")))
	must(c.WriteFile(ctx, "/first", []byte("2")))
	time.Sleep(3 * time.Second) // it has nothing more to write
	change := write(c, "/second", "3")
	admin := exec.Command("sh", "-c", `read go; "$FG" --home "$C/users/alice" rekey`) // started now, so that its own writes do not fail
	rekey := must(admin.StdinPipe())
	check(admin.Start())
	heal := func() {}
	if !control {
		heal = failWrites()
	}
	_, err := c.Apply(ctx, change)
	must(rekey.Write([]byte("\n")))
	check(admin.Wait())
	heal()
	fmt.Println("the save:", err)
	time.Sleep(2 * time.Second)
	read(c, "/first")
	refused := 0
	for ; refused < 30; refused++ {
		if _, err = c.WriteFile(ctx, fmt.Sprint("/later", refused), []byte("4")); !errors.Is(err, client.ErrNotSaved) {
			break
		}
		time.Sleep(time.Second)
	}
	if refused == 30 {
		bug("the disk is well (%v) and reads work, but each of 30 saves in 30 s failed: %v", c.HomeError(), err)
	}
	check(err)
	fmt.Println("ok: saves went on after", refused, "refusals")
}
