//go:build linux

// Command team drives a large team of devices against a running cluster, records every call, and judges the record.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/client"
	"golang.org/x/sys/unix"
)

var (
	dir     = flag.String("dir", "", "the run's folder; the cluster is in c")
	devices = flag.Int("devices", 160, "how many")
	procs   = flag.Int("procs", 4, "worker processes")
	index   = flag.Int("index", 0, "of this worker")
	seed    = flag.Uint64("seed", 1, "")
	length  = flag.Duration("time", time.Minute, "")
	pace    = flag.Float64("pace", 1, "multiplies pauses")
	amend   = flag.Bool("amend", false, "the administrator changes keys, rules and quotas meanwhile")
	people  = flag.Bool("people", false, "with -amend, she changes vouchers, people, tokens and rules instead, and often")
	cuts    = flag.Bool("cuts", false, "devices are cut off now and then")
	retain  = flag.Duration("retention", 0, "")
)

const (
	arenas   = 32
	lockN    = 6
	bigFiles = 4300
	qFiles   = 14
	qBytes   = 30000
)

// kindOf: arenas 0-7 are busy, 8-19 mostly read, 20-21 protected, 22-24 have quotas, 25-26 are private, 27-28 for jobs, 29-30 are owned in turn, 31 has locks.
func kindOf(a int) string {
	switch {
	case a < 8:
		return "busy"
	case a < 20:
		return "calm"
	case a < 22:
		return "protected"
	case a < 25:
		return "quota"
	case a < 27:
		return "private"
	case a < 29:
		return "jobs"
	case a < 31:
		return "owned"
	}
	return "locks"
}
func root(a int) string { return fmt.Sprintf("/arena%02d", a) }

func now() int64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return t.Nano()
}
func must[T any](v T, err error) T { check(err); return v }
func check(err error) {
	if err != nil {
		log.Output(2, "set-up: "+err.Error())
		os.Exit(2)
	}
}
func home(i int) string { return filepath.Join(*dir, "homes", fmt.Sprint(i)) }
func user(i int) string { return fmt.Sprintf("u%d", i*3/4) } // some users have two devices
func admin() *client.Client {
	return must(client.Open(context.Background(), client.Options{Home: filepath.Join(*dir, "c/users/alice"), NeverShed: true}))
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.Lshortfile)
	cmd := os.Args[1]
	flag.CommandLine.Parse(os.Args[2:])
	switch cmd {
	case "setup":
		setup()
	case "work":
		work()
	case "admin":
		administer()
	case "final":
		final()
	case "judge":
		judge()
	}
}

func setup() {
	ctx := context.Background()
	c := admin()
	must(c.Policy(ctx))
	var requests []client.Request
	for i := range *devices + 2 {
		name := user(i)
		if i >= *devices {
			name = fmt.Sprint("spare", i-*devices)
		}
		must(client.NewDevice(home(i), name, fmt.Sprint("d", i), nil))
		check(client.Accept(home(i), c.Invitation()))
		requests = append(requests, must(client.ReadRequest(home(i))))
	}
	check(c.Enrol(ctx, requests...))
	var team []string
	for i := range *devices {
		if i == 0 || user(i) != user(i-1) {
			team = append(team, user(i))
		}
	}
	check(c.AddToGroup(ctx, "team", append(team, "alice")...))
	all, group := []string{client.Everyone}, []string{"@team"}
	for a := range arenas {
		must(c.Apply(ctx, client.Mkdir(root(a), client.Attr{})))
		switch kindOf(a) {
		case "protected":
			check(c.SetRule(ctx, client.Rule{Path: root(a), Writers: all, Protected: true}))
		case "quota":
			check(c.SetQuotas(ctx, client.Usage{Files: qFiles, Bytes: qBytes}, root(a)))
		case "private":
			check(c.SetRule(ctx, client.Rule{Path: root(a), Writers: group, Readers: group}))
		case "jobs":
			check(c.SetRule(ctx, client.Rule{Path: root(a), Writers: all, Readers: all}))
		}
	}
	check(c.SetQuotas(ctx, client.Usage{Files: 1 << 30}, team[0], team[1], team[2], team[3], team[5], "alice"))
	for i, how := range []client.Confirmation{client.ConfirmByColleagues, client.ConfirmBySeal} {
		token, _, err := c.CreateToken(ctx, client.TokenSpec{Name: fmt.Sprint("t", i), Dirs: []string{root(27), root(28)}, TTL: 5 * time.Hour, Confirm: how})
		check(err)
		check(os.WriteFile(filepath.Join(*dir, fmt.Sprint("token", i)), []byte(token), 0o600))
	}
	changes := []client.Change{client.Mkdir("/big", client.Attr{}), client.Mkdir("/bulk", client.Attr{})}
	for i := range bigFiles {
		changes = append(changes, client.Write(fmt.Sprint("/big/s", i), nil, client.Attr{}))
	}
	for i := range 8 {
		changes = append(changes, client.Write(fmt.Sprintf("/big/t%d-0", i), nil, client.Attr{}))
	}
	check(c.ApplyInParts(ctx, changes...))
	if *retain > 0 {
		check(c.SetRetention(ctx, *retain))
	}
	d := &dev{name: "alice", c: c, out: newOut("setup")}
	var locks []Ch
	for i := range lockN {
		locks = append(locks, Ch{Op: "write", P: fmt.Sprint("/n", i), Val: "0", Size: 8, Mode: 0o644})
	}
	d.apply(ctx, 31, locks, nil, "apply")
	for a := range 31 {
		chs := []Ch{{Op: "mkdir", P: "/x", Mode: 0o755}, {Op: "mkdir", P: "/y", Mode: 0o755}, {Op: "mkdir", P: "/x/d", Mode: 0o755}}
		for i, p := range []string{"/f", "/x/f", "/x/g", "/y/f", "/x/d/f", "/x/d/g"} {
			chs = append(chs, Ch{Op: "write", P: p, Val: fmt.Sprintf("first%d.%d", a, i), Size: 40, Mode: 0o644})
		}
		d.apply(ctx, a, chs, nil, "apply")
	}
	d.out.close()
	check(c.Close(ctx))
}
