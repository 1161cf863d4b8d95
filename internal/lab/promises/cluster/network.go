//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// The run has a network namespace to itself, with a bridge in it. Each node has
// another namespace, joined to that bridge. Each worker calls from an address of
// its own on the bridge. So the bridge's firewall can cut any path, in silence.
const (
	nodePort    = 7400
	monitorPort = 7401
	// The conductor and all commands call from here, and are never cut off.
	conductorAddress = "10.99.0.1"
	workerAddresses  = "10.99.2.0/24"
)

func nodeAddress(id int) string  { return fmt.Sprintf("10.99.1.%d", id+1) }
func workerAddress(i int) string { return fmt.Sprintf("10.99.2.%d", i+1) }

type network struct {
	mu    sync.Mutex
	rules []string
}

// requireOwnNamespace keeps the firewall and the addresses away from any real network.
func requireOwnNamespace() {
	if mustRun("ip", "link", "show", "up") != "" {
		check(errors.New("this is no new network namespace: use the run script"))
	}
	mustRun("ip", "link", "set", "lo", "up")
}

func newNetwork() *network {
	mustRun("ip", "link", "add", "name", "hub", "address", "02:00:00:00:00:01", "type", "bridge")
	mustRun("ip", "addr", "add", conductorAddress+"/16", "dev", "hub")
	mustRun("ip", "link", "set", "hub", "up")
	return new(network)
}

func (n *network) addWorker(i int) string {
	mustRun("ip", "addr", "add", workerAddress(i)+"/16", "dev", "hub")
	return workerAddress(i)
}

// addNode makes a node's namespace, and returns the id of the process that keeps it.
func (n *network) addNode(id int) (pid string) {
	keeper := child("sleep", "infinity")
	keeper.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	check(keeper.Start())
	pid = strconv.Itoa(keeper.Process.Pid)
	port := fmt.Sprintf("node%d", id)
	mustRun("ip", "link", "add", "name", port, "type", "veth", "peer", "name", "eth0", "netns", pid)
	mustRun("ip", "link", "set", port, "master", "hub", "up")
	mustRun("nsenter", "-t", pid, "-n", "sh", "-c",
		"ip link set lo up && ip link set eth0 up && ip addr add "+nodeAddress(id)+"/16 dev eth0")
	return pid
}

// drop has the packets that match any of some rules dropped, until undo is called.
func (n *network) drop(rules ...string) (undo func()) {
	n.change(func() { n.rules = append(n.rules, rules...) })
	return func() {
		n.change(func() {
			for _, rule := range rules {
				i := slices.Index(n.rules, rule)
				n.rules = slices.Delete(n.rules, i, i+1)
			}
		})
	}
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	var body strings.Builder
	for _, rule := range n.rules {
		body.WriteString(rule + " drop\n")
	}
	script := "flush ruleset\ntable bridge faults {\n"
	for _, hook := range []string{"prerouting", "output"} {
		script += fmt.Sprintf("chain %s { type filter hook %[1]s priority 0\ntcp sport %d accept\ntcp dport %[2]d accept\n%s}\n",
			hook, monitorPort, &body)
	}
	check(execute(script+"}\n", "nft", "-f", "-").err())
}

// packets matches all that goes from some addresses to others.
func packets(from, to []string) string {
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s }", strings.Join(from, ", "), strings.Join(to, ", "))
}

// bothWays matches all that passes between two sides.
func bothWays(a, b []string) []string { return []string{packets(a, b), packets(b, a)} }

// calls matches the connections that one side opens, and not those of the other.
func calls(from, to []string) []string {
	return []string{
		fmt.Sprintf("%s tcp dport %d", packets(from, to), nodePort),
		fmt.Sprintf("%s tcp sport %d", packets(to, from), nodePort),
	}
}

// faster matches the packets to an address that exceed some megabytes a second.
func faster(address string, megabytes int) string {
	return fmt.Sprintf("ip daddr %s limit rate over %d mbytes/second burst 1 mbytes", address, megabytes)
}

// lossy matches half a percent of all packets.
const lossy = "ip protocol tcp numgen random mod 1000 < 5"
