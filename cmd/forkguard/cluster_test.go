package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestFaults(t *testing.T) {
	skip.Slow(t)
	for _, fault := range []string{"kill", "pause", "cut", "wipe"} {
		t.Run(fault, func(t *testing.T) {
			s := newShell(t)
			s.ok("forkguard dev up c; echo before | alice put - /f; forkguard dev fault c " + fault + " leader")
			s.prints("bob cat /f; echo during | bob put - /f", "before\n")
			s.prints("forkguard dev fault c heal; carol cat /f; alice note | bob compare -", "during\nconsistent\n")
		})
	}
}

func TestNoAnswer(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c; echo one | alice put - /f; for n in 0 1 2; do forkguard dev fault c cut $n; done")
	s.exits(3, "alice --timeout 500ms cat /f", "no answer")
	s.exits(3, "echo two | alice --timeout 500ms put - /f", "may still apply")
	s.prints("forkguard dev fault c heal; alice cat /f; bob cat /f", "two\ntwo\n")
}

func TestUpSurvivesScripts(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c; echo kept | alice put - /f")
	s.prints("kill -9 $(cat c/nodes/*/pid); forkguard dev up c; bob cat /f", "kept\n")

	// A copy has the pid files of nodes that are not its own.
	s.ok("cp c/nodes/0/pid pid; mkdir -p copy/nodes/0; cp c/cluster.json copy; cp c/nodes/0/{pid,lock} copy/nodes/0")
	s.ok("forkguard dev down copy; forkguard dev up c; cmp pid c/nodes/0/pid")

	s.ok("forkguard dev down c; mv c moved; forkguard dev up moved --only 1; test -e moved/nodes/1/pid -a ! -e moved/nodes/0/pid")
	s.prints("forkguard dev up moved --users dave; forkguard --home moved/users/dave cat /f", "kept\n")
	s.exits(1, "forkguard dev up moved --nodes 5", "has 3 nodes")
	s.exits(2, "forkguard dev fault moved kill 3", "0 to 2")
}

// With one of three down, another can be restarted. After a crash it has to wait.
func TestANodeSaysWhomItWaitsFor(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	const words = `'not voting yet: nodes \[2\] do not answer.*start them'`
	s.ok(`forkguard dev up c; echo kept | alice put - /f; forkguard dev fault c wipe 2; echo two | bob put - /g
		kill $(cat c/nodes/1/pid); while grep -qs 'State:.[^Z]' /proc/$(cat c/nodes/1/pid)/status; do sleep 0.05; done
		forkguard dev up c --only 1; alice cat /g
		forkguard dev fault c kill 1; forkguard dev up c --only 1
		until grep -q ` + words + ` c/nodes/1/log; do sleep 0.2; done`)
	s.exits(3, "bob --timeout 500ms cat /f", "cluster status")
	s.exits(3, "bob cluster status >status")
	s.prints("grep "+words+" status | cut -d: -f1; forkguard dev up c; bob cat /f", "node 1\nkept\n")
}

func TestRestoredDisksAreCaught(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c; echo old | alice put - /f
		forkguard dev down c; cp -a c/nodes backup
		forkguard dev up c; echo new | alice put - /f
		forkguard dev down c; rm -r c/nodes; mv backup c/nodes; forkguard dev up c`)
	if out := s.exits(4, "alice cat /f", "ALARM", "evidence", "c/users/alice"); out != "" {
		t.Errorf("the old version was served: %q", out)
	}
	s.ok("forkguard dev down c")
	s.exits(4, "alice ls /", "ALARM")
	s.exits(4, "alice status")
}

func TestForkIsCaughtWithoutServers(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c; echo shared | alice put - /f; bob cat /f
		forkguard dev down c; cp -a c other
		forkguard dev up c; echo hidden | alice put - /f; forkguard dev down c`)
	s.prints("forkguard dev up other; forkguard --home other/users/bob cat /f; forkguard dev down other", "shared\n")
	s.ok("alice note >a; forkguard --home other/users/bob note >b")
	for _, script := range []string{"alice compare b", "forkguard --home other/users/bob compare - <a"} {
		if out := s.exits(4, script, "ALARM"); out != "forked\n" {
			t.Errorf("%s printed %q", script, out)
		}
	}
}

func TestHonestNotesAgreeWithoutServers(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c; bob ls /; for i in $(seq 20); do echo $i | alice put - /f; done; forkguard dev down c
		alice --timeout 1h note >a; bob note >b; carol note >never-used`)
	s.prints("alice --timeout 1h compare b; bob compare a", "consistent\nconsistent\n")
	s.prints("sed 's/^/> /; s/$/\\r/' a | bob compare -", "consistent\n")
	s.prints("alice compare never-used", "consistent\n")
	s.exits(1, "head -c 150 a | bob compare -", "note")
	s.prints("forkguard dev up c; bob cat /f", "20\n")
}

func freeAddr(t *testing.T) string {
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+rand.N(250), 1+rand.N(250)))
	if err != nil {
		t.Skip("only one loopback address:", err)
	}
	defer l.Close()
	return l.Addr().String()
}

func TestNodesWithoutDev(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	var addrs []string
	for n := range 3 {
		addrs = append(addrs, freeAddr(t))
		s.ok(fmt.Sprintf("forkguard node init n%d --addr %s >>names", n, addrs[n]))
	}
	s.exits(1, "forkguard node run n0 --log-level loud --listen nowhere", "genesis:", "forkguard found", "log_level:", "listen:")
	s.exits(1, "cp -a n0 typo; echo 'lisen = 1' >>typo/node.toml; forkguard node run typo", "lisen")
	s.exits(1, "forkguard node run n0 --data names/data", "data: ", "may write to")
	s.ok("test ! -e n0/data; forkguard found --user root $(cat names)")
	for n, addr := range addrs {
		s.background(fmt.Sprintf("exec forkguard node run n%d --genesis genesis --listen %s", n, addr))
	}
	s.prints("echo up | forkguard put - /f; forkguard cat /f", "up\n")
}

func TestServeAlone(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	server := s.background("exec forkguard serve server --addr " + freeAddr(t))
	s.ok("until test -s server/genesis; do sleep 0.05; done; echo alone | forkguard put - /f")
	server.Process.Signal(syscall.SIGTERM)
	if err := server.Wait(); err != nil {
		t.Fatal(err)
	}
	s.background("exec forkguard serve server")
	s.prints("forkguard cat /f", "alone\n")
}

func TestNewcomerIsToldWhatToDo(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.exits(1, "forkguard ls /", "forkguard join", "--home")
	s.exits(1, "forkguard init --user ada; forkguard ls /", "forkguard join")
	s.ok("forkguard node init n --addr " + freeAddr(t) + " >name; forkguard found $(cat name)")
	s.exits(1, "forkguard found -o second $(cat name)", "give another --home")
}

func TestOneNodeIsReplacedByAnother(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	addr, monitor := freeAddr(t), freeAddr(t)
	s.ok("forkguard node init old --addr " + freeAddr(t) + " >name; forkguard found -o old/genesis $(cat name)")
	old := s.background("exec forkguard node run old --listen $(cut -d@ -f2 name) --monitor " + monitor)
	s.ok(`head -c 3000000 /dev/urandom >f; forkguard put f /f
		forkguard node init new --addr ` + addr + ` >name
		forkguard node add $(cat name) 2>&1 | grep '^join' >>new/node.toml; cp old/genesis new`)
	s.background("exec forkguard node run new --listen " + addr)
	s.ok("forkguard node drain 0")
	s.ok("until (exec 3<>/dev/tcp/" + strings.Replace(monitor, ":", "/", 1) + `; printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3; grep -x 'forkguard_node_drained 1' <&3); do sleep 0.2; done`)
	s.ok("forkguard node remove 0")
	old.Process.Signal(syscall.SIGTERM)
	s.ok("forkguard cat /f | cmp - f; forkguard put f /g")
}

func TestARemovedNodeCanBeStoppedAtOnce(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard node init old --addr " + freeAddr(t) + " >name; forkguard found -o old/genesis $(cat name)")
	old := s.background("exec forkguard node run old --listen $(cut -d@ -f2 name)")
	addr := freeAddr(t)
	s.ok(`head -c 3000000 /dev/urandom >f; forkguard put f /f; forkguard node init new --addr ` + addr + ` >name
		forkguard node add $(cat name) 2>&1 | grep '^join' >>new/node.toml; cp old/genesis new`)
	// It has nobody to hand over to yet.
	s.exits(1, "forkguard --timeout 5s node remove 0", "has not drained")
	s.background("exec forkguard node run new --listen " + addr)
	s.ok("forkguard node remove 0")
	old.Process.Kill()
	s.ok("forkguard check; forkguard put f /g")
}

func TestDemo(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.prints("mkdir tmp; TMPDIR=$PWD/tmp forkguard demo >&2; ls tmp", "")
}
