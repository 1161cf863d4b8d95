package campaign

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
)

// extraDevices are enrolled besides the steady ones, to misbehave.
const extraDevices = 12

func (t *trial) enrolExtras() error {
	if err := t.addDisk(t.home(victimName)); err != nil {
		return err
	}
	if err := errors.Join(harm.Empty(t.home(victimName)), t.enrol(t.ctx, append(numbered("extra", extraDevices), victimName), nil)); err != nil {
		return err
	}
	return harm.Flush(t.home(victimName))
}

// swarm has some of the extra devices work without a pause, each on many
// threads, for as long as during takes. None of their calls may fail either.
func (t *trial) swarm(devices, threads int, o client.Options, during func() error) (err error) {
	var (
		running sync.WaitGroup
		over    atomic.Bool
	)
	for _, name := range numbered("extra", devices) {
		a, failed := t.open(t.ctx, name, o)
		if err = failed; err != nil {
			break
		}
		defer within(patience, a.Close)
		for range threads {
			w, d := sharedWorker(a, t.rand.Uint64(), ""), new(steady)
			folder := fmt.Sprintf("%s/swarm%d", workDir, unique())
			w.folder = func(*worker, bool) string { return folder }
			running.Go(func() {
				for !over.Load() && t.ctx.Err() == nil {
					t.count(d, within(patience, w.step))
				}
			})
		}
	}
	if err == nil {
		err = during()
	}
	over.Store(true)
	running.Wait()
	return err
}

// flood demands that the steady users get through while others take all they can.
func (t *trial) flood(devices, threads int) error {
	return t.swarm(devices, threads, client.Options{}, func() error {
		sleep(t.ctx, time.Second)
		return t.progress(t.ctx)
	})
}

// slowClient stops reading its sockets in the middle of its work.
func (t *trial) slowClient() error {
	var stuck atomic.Bool
	o := client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return deaf{conn, &stuck}, err
	}}
	return t.swarm(2, 8, o, func() error {
		sleep(t.ctx, 200*time.Millisecond)
		stuck.Store(true)
		defer stuck.Store(false)
		return errors.Join(t.progress(t.ctx), t.progress(t.ctx))
	})
}

// A deaf connection neither reads nor closes while it is stuck.
type deaf struct {
	net.Conn
	stuck *atomic.Bool
}

func (c deaf) hold() {
	for c.stuck.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c deaf) Read(p []byte) (int, error) {
	c.hold()
	return c.Conn.Read(p)
}

func (c deaf) Close() error {
	go func() {
		c.hold()
		c.Conn.Close()
	}()
	return nil
}

// crowd has many clients create files in one directory, each as fast as it can.
// No call may fail. The files are the updates' receipts, so none can be lost
// unseen.
func (c *cast) crowd(ctx context.Context, clients int, length time.Duration) error {
	const folder = workDir + "/crowd"
	names := numbered("member", clients)
	if err := errors.Join(c.prepare(ctx), c.enrol(ctx, names, nil)); err != nil {
		return err
	}
	var running sync.WaitGroup
	failures := make([]error, clients)
	end := time.Now().Add(length)
	for i, name := range names {
		running.Go(func() {
			a, err := c.open(ctx, name, client.Options{})
			if failures[i] = err; err != nil {
				return
			}
			for saves := 0; failures[i] == nil && ctx.Err() == nil && (saves == 0 || time.Now().Before(end)); saves++ {
				op := within(patience, func(ctx context.Context) *history.Op { return a.wait(ctx, a.submit(ctx, folder, 0, 0)) })
				if op.Outcome != history.OK {
					failures[i] = fmt.Errorf("a call failed: %v", op)
				}
			}
			failures[i] = errors.Join(failures[i], within(patience, a.Close))
		})
	}
	running.Wait()
	return errors.Join(errors.Join(failures...), c.audit(ctx, "auditor"))
}
