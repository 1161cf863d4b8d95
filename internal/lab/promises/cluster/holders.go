//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file has the scenarios that cut a holder off at a moment which random faults seldom hit.

// strayNumber picks the address from which such a holder calls. No worker has it.
const strayNumber = 200

type dialFunc = func(ctx context.Context, addr string) (net.Conn, error)

func dialFrom(address string) dialFunc {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", addr)
	}
}

// dialOnly keeps a device from going to another node.
func dialOnly(n *node) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if !strings.HasPrefix(addr, nodeAddress(n.id)+":") {
			return nil, errors.New("this device has no route there")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
}

// newcomer enrols a user, and opens her device.
func (c *conductor) newcomer(ctx context.Context, role string, dial dialFunc) *client.Client {
	name := fmt.Sprint(role, "-", c.record.lastID.Add(idStep))
	c.enrol(Device{Name: name, User: name, Home: c.home(name)})
	return must(client.Open(ctx, client.Options{Home: c.home(name), Dial: dial}))
}

// newcomers returns several, and what closes their devices.
func (c *conductor) newcomers(role string, count int) (devices []*client.Client, leave func()) {
	for range count {
		devices = append(devices, c.newcomer(context.Background(), role, nil))
	}
	return devices, func() {
		for _, d := range devices {
			c.demand(ruleNoFailure, "close a device of "+role, patiently(d.Close))
		}
	}
}

func patiently(f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return f(ctx)
}

func (c *conductor) cutStray() (mend func()) {
	c.say("cut off the holder")
	address := workerAddress(strayNumber)
	return c.network.drop("ip saddr "+address, "ip daddr "+address)
}

// takeOverLock cuts off a holder just before it saves under its lock. A rival takes the
// lock and saves, and only then does the holder's update reach a node.
func (c *conductor) takeOverLock() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	holder := c.newcomer(ctx, "holder", dialFrom(workerAddress(strayNumber)))
	defer holder.Close(ctx)
	rival := c.newcomer(ctx, "rival", nil)
	defer rival.Close(ctx)
	path := fmt.Sprint(floodDir, "/locked-", c.record.lastID.Add(idStep))
	must(holder.WriteFile(ctx, path, nil))
	id := must(holder.Stat(ctx, path)).ID
	lockAndWrite := func(device *client.Client, text string) (*client.Lock, client.Change) {
		lock := device.NewLock(path, id, client.FileLock)
		check(lock.Lock(ctx, client.WholeFile(true)))
		content := must(device.Upload(ctx, path, strings.NewReader(text)))
		return lock, client.Write(path, content, client.Attr{}).Under(lock)
	}

	oldLock, lateWrite := lockAndWrite(holder, "the holder's")
	mend := c.cutStray()
	var lateErr error
	var saving sync.WaitGroup
	saving.Go(func() { _, lateErr = holder.Apply(ctx, lateWrite) })
	newLock, write := lockAndWrite(rival, "the rival's")
	var overlap error
	if oldLock.Held() {
		overlap = errors.New("it is still held, though a rival has been given it")
	}
	c.demand(ruleLocks, "the lock on "+path, overlap)
	must(rival.Apply(ctx, write))
	check(newLock.Unlock(ctx, client.WholeFile(true)))
	mend()
	saving.Wait()

	var unfenced error
	text, _, err := rival.ReadFile(ctx, path)
	check(err)
	if string(text) != "the rival's" || !errors.Is(lateErr, client.ErrLockLost) {
		unfenced = fmt.Errorf("the save under the lost lock gave %v, and the file has %q", lateErr, text)
	}
	c.demand(ruleFencing, path, unfenced)
}

// delaySaveUnderLease has a node pass on a save while the lease in its way is young. The save
// is held up on its way to the leader until the lease has run out.
func (c *conductor) delaySaveUnderLease() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	follower := pick(c.rng, c.except(c.leader()))
	holder := c.newcomer(ctx, "holder", dialFrom(workerAddress(strayNumber)))
	defer holder.Close(ctx)
	writer := c.newcomer(ctx, "writer", dialOnly(follower))
	defer writer.Close(ctx)
	dir := fmt.Sprint("/leased-", c.record.lastID.Add(idStep))
	must(writer.Apply(ctx, client.EnsureDir(dir, client.Attr{})))
	for holder.Status().LeasedReads == 0 {
		_, _, err := holder.ReadDir(ctx, dir)
		check(err)
		time.Sleep(10 * ms)
	}

	defer c.cutStray()()
	c.wait(0.6, 1.4)
	must(writer.Stat(ctx, "/")) // Otherwise its save would wait for a read that confirms the keys.
	nodes := []*node{follower}
	mend := c.cut("its packets reach no other node", nodes, packets(addresses(nodes), addresses(c.except(follower))))
	var saving sync.WaitGroup
	saving.Go(func() {
		_, err := writer.Apply(ctx, client.Write(dir+"/file", nil, client.Attr{}))
		c.demand(ruleNoNeedlessVoid, "a save in "+dir, err)
	})
	c.wait(0.8, 2)
	mend()
	saving.Wait()
}
