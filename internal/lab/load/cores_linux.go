package load

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// splitCores gives the nodes 7 in 16 of a large machine's cores and the clients
// the rest. In real use they share none, and when they do, a node's threads
// queue behind hundreds of clients' at every step of an epoch.
func splitCores(servers Servers) (restore func()) {
	var all, nodes, clients unix.CPUSet
	if unix.SchedGetaffinity(0, &all) != nil || all.Count() < 16 {
		return func() {}
	}
	for cpu := 0; nodes.Count()+clients.Count() < all.Count(); cpu++ {
		switch {
		case !all.IsSet(cpu):
		case nodes.Count() < all.Count()*7/16:
			nodes.Set(cpu)
		default:
			clients.Set(cpu)
		}
	}
	assign := func(nodes, clients *unix.CPUSet) {
		for _, pid := range servers.Pids() {
			confine(pid, nodes)
		}
		confine(os.Getpid(), clients)
	}
	threads := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), clients.Count()))
	var watching sync.WaitGroup
	done := make(chan struct{})
	assign(&nodes, &clients)
	watching.Go(func() {
		for tick := time.Tick(500 * time.Millisecond); ; assign(&nodes, &clients) { // nodes may be started anew
			select {
			case <-tick:
			case <-done:
				return
			}
		}
	})
	return func() {
		close(done)
		watching.Wait()
		assign(&all, &all)
		runtime.GOMAXPROCS(threads)
	}
}

// confine keeps a process to some cores. Its later threads inherit that.
func confine(pid int, cores *unix.CPUSet) {
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task") // none, if it is not running
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		unix.SchedSetaffinity(id, cores) // if this fails, they share the machine
	}
}
