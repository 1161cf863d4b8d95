//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	insiders  = "insiders" // the group that the rules name
	spareUser = "spare"    // comes and goes from that group
)

// A conductor puts an honest cluster under load, and inflicts the faults.
type conductor struct {
	*cluster
	workers     []*worker
	builders    int       // how many of the last workers run jobs
	harassed    []*worker // those that are killed, paused and cut off at random
	busyHolder  *worker   // reads under a lease all the time
	idleHolder  *worker   // does so between the bursts of writes
	sceptic     *worker   // accepts no vouches
	twin        *worker   // has a copy of another's home
	flooder     *worker
	needsRepair bool // a disk has been lost, or the nodes have changed
}

// recordHonest makes the record of one run with honest servers.
func recordHonest(r *run, length time.Duration) {
	c := &conductor{cluster: &cluster{run: r, network: newNetwork()}}
	defer c.killEverything()
	c.found(r.profile.nodes)
	c.hire()
	c.furnish()
	if r.profile.builders {
		c.hireBuilders()
	}
	for _, w := range c.workers {
		c.startWorker(w)
	}
	ctx, calm := context.WithCancel(context.Background())
	var harassing sync.WaitGroup
	if r.profile.harass {
		harassing.Go(func() { c.harassWorkers(ctx, c.harassed) })
	}
	c.wait(3, 4)
	recovered := c.inflict(length)
	calm()
	harassing.Wait()
	if !recovered {
		c.say("the cluster does not recover, so the run ends here")
		for _, w := range c.workers {
			c.markWorking(w, false)
		}
		return
	}
	c.wait(3, 4)
	people := len(c.workers) - c.builders
	c.stopWorkers(c.workers[people:]) // first, since jobs need people to countersign
	c.stopWorkers(c.workers[:people])
	c.inspect()
}

// inflict goes through the profile's scenarios, in a new order each time round. It
// reports whether the cluster recovered from each.
func (c *conductor) inflict(length time.Duration) bool {
	var deck []string
	end := c.record.now() + length
	for played := 0; c.record.now() < end || c.playsAll && played < len(c.profile.scenarios); played, deck = played+1, deck[1:] {
		if len(deck) == 0 {
			deck = slices.Clone(c.profile.scenarios)
			c.rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		c.say("%s", machineLoad())
		c.say("scenario %s", deck[0])
		scenarios[deck[0]](c)
		if !c.demand(ruleRecovery, "after "+deck[0], c.awaitReady(c.members()...)) {
			return false
		}
		if c.needsRepair && !c.demand(ruleRecovery, "repair after "+deck[0], c.awaitRepair()) {
			return false
		}
		c.needsRepair = false
		c.wait(0.5, 2)
		if c.profile.once && len(deck) == 1 {
			break
		}
	}
	return true
}

func (c *conductor) killEverything() {
	for _, w := range append(c.workers, c.flooder) {
		if w != nil && w.process != nil {
			w.process.kill()
		}
	}
	for _, n := range c.nodes {
		if n.process != nil {
			n.process.kill()
		}
		if c.profile.ownDisks || c.profile.loopDisks {
			syscall.Unmount(n.dir+"/data", syscall.MNT_DETACH)
		}
		if c.profile.furtherDisks {
			for _, folder := range n.furtherDisks() {
				syscall.Unmount(folder, syscall.MNT_DETACH)
			}
		}
	}
}

// hire enrols the devices, and gives each worker its job.
func (c *conductor) hire() {
	device := func(name, user string) Device { return Device{Name: name, User: user, Home: c.home(name)} }
	add := func(name string, role Role, devices ...Device) *worker {
		job := Job{Role: role, Devices: devices, Address: c.network.addWorker(len(c.workers))}
		c.workers = append(c.workers, &worker{name: name, job: job})
		return c.workers[len(c.workers)-1]
	}
	outsider, sceptic := device("outsider", "outsider"), device("no-vouches", "no-vouches")
	outsider.Outsider, sceptic.NoVouches = true, true
	mixed := []Device{device("alice", "alice"), device("alice-2", "alice"), device("bob", "bob"),
		device("carol", "carol"), outsider, sceptic, device("twin-1", "twin")}
	for _, d := range mixed {
		if w := add(d.Name, Mixed, d); d.NoVouches {
			c.sceptic = w
		}
	}
	add("commands", Commands, device("commands", "commands"))
	c.idleHolder = add("holder", Holder, device("holder", "holder"))
	const crowdPerProcess = 50
	for first := 0; first < c.profile.crowd; first += crowdPerProcess {
		var devices []Device
		for i := range min(crowdPerProcess, c.profile.crowd-first) {
			name := fmt.Sprintf("crowd-%d", first+i)
			devices = append(devices, device(name, name))
		}
		add(fmt.Sprintf("crowd-from-%d", first), Crowd, devices...)
	}
	c.network.addWorker(strayNumber)
	c.flooder = &worker{name: "flooder", job: Job{Role: Flood, Devices: []Device{device("flooder", "flooder")}}}
	c.enrol(append(c.devices(), c.flooder.job.Devices[0], device(spareUser, spareUser), device(bulkUser, bulkUser))...)

	mustRun("cp", "-a", c.home("twin-1"), c.home("twin-2"))
	mustRun("cp", "-a", c.home("twin-1"), c.home("twin-2")+".backup")
	c.twin = add("twin-2", Mixed, device("twin-2", "twin"))
	c.busyHolder = c.workers[0]
	c.harassed = slices.Clone(c.workers)
}

func (c *conductor) devices() (all []Device) {
	for _, w := range c.workers {
		all = append(all, w.job.Devices...)
	}
	return all
}

// asAdmin lends the administrator's client to a step of the set-up.
func (c *conductor) asAdmin(f func(context.Context, *client.Client)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	admin := must(client.Open(ctx, client.Options{Home: c.home("admin")}))
	f(ctx, admin)
	check(admin.Close(ctx))
}

func (c *conductor) enrol(devices ...Device) {
	c.asAdmin(func(ctx context.Context, admin *client.Client) {
		var requests []client.Request
		for _, d := range devices {
			must(client.NewDevice(d.Home, d.User, d.Name, nil))
			check(client.Accept(d.Home, admin.Invitation()))
			requests = append(requests, must(client.ReadRequest(d.Home)))
		}
		check(admin.Enrol(ctx, requests...))
	})
}

// furnish makes the directories, the rules and the first files.
func (c *conductor) furnish() {
	check(os.Mkdir(c.path("notes"), 0o755))
	c.asAdmin(func(ctx context.Context, admin *client.Client) {
		mkdirAll := func(dir string) {
			prefix := ""
			for name := range strings.SplitSeq(dir[1:], "/") {
				prefix += "/" + name
				must(admin.Apply(ctx, client.EnsureDir(prefix, client.Attr{})))
			}
		}
		private := path.Dir(privateBoard.name)
		for _, dir := range []string{private, protectedBoard.name, keptDir, crowdDir, floodDir, path.Dir(lockFile)} {
			mkdirAll(dir)
		}
		group := []string{"@" + insiders}
		check(admin.AddToGroup(ctx, insiders, "admin", "alice", "bob", "carol", "no-vouches", "twin", "commands"))
		rules := map[string]client.Rule{
			private:             {Path: private, Writers: group, Readers: group},
			protectedBoard.name: {Path: protectedBoard.name, Writers: group, Protected: true},
		}
		if c.profile.builders {
			giveOwnKeys(rules, buildDirs())
		}
		for _, dir := range slices.Sorted(maps.Keys(rules)) {
			mkdirAll(dir)
			check(admin.SetRule(ctx, rules[dir]))
		}
		for _, b := range allBoards {
			for _, dir := range b.dirs() {
				mkdirAll(dir)
			}
		}
		must(admin.WriteFile(ctx, lockFile, nil))
		s := &session{Device: Device{Name: "admin"}, job: &Job{}, record: c.record, client: admin}
		for _, counter := range counterBoard.paths {
			s.save(Op{Board: counterBoard.name, Changes: []Change{{Action: Write, Path: counter, Size: trailerSize}}})
		}
		if c.profile.retention > 0 {
			check(admin.SetRetention(ctx, c.profile.retention))
		}
	})
}

// administer gives one of the administrator's commands, which must succeed.
func (c *conductor) administer(args ...string) bool {
	command := strings.Join(args, " ")
	c.say("%s", command)
	return c.demand(ruleAdmin, command, c.admin(args...).err())
}

func (c *conductor) administerMeanwhile(args ...string) (wait func()) {
	var command sync.WaitGroup
	command.Go(func() { c.administer(args...) })
	return command.Wait
}
