package campaign

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
)

// clientFullDisk fills the disk of a client's home while it works. Calls may fail
// until there is room again, and then none may. The record shows whether anything
// was lost or applied twice.
func (t *trial) clientFullDisk() error {
	a, err := t.open(t.ctx, victimName, client.Options{})
	if err != nil {
		return err
	}
	err = t.workOnFullDisk(a, t.disks[t.home(victimName)])
	if err == nil {
		err = workAgain(sharedWorker(a, t.rand.Uint64(), ""))
	}
	return t.comeBack(errors.Join(err, within(patience, a.Close)))
}

func (t *trial) workOnFullDisk(a *actor, d *harm.Disk) error {
	var running sync.WaitGroup
	defer running.Wait()
	working, stop := context.WithCancel(t.ctx)
	defer stop()
	refused := make(chan struct{}, 1)
	for range 4 {
		w := sharedWorker(a, t.rand.Uint64(), "")
		running.Go(func() {
			for sleep(working, time.Millisecond) {
				if op := within(patience, w.save); op.Outcome == history.NotSaved {
					select {
					case refused <- struct{}{}:
					default:
					}
				}
			}
		})
	}
	t.linger(200 * time.Millisecond)
	if err := d.Fill(0); err != nil {
		return err
	}
	err := await(t.ctx, "the full disk to fail a save", func() bool { return len(refused) > 0 })
	t.linger(time.Second)
	return errors.Join(err, d.Free())
}

func workAgain(w *worker) error {
	ops := []*history.Op{within(patience, w.save)}
	for range 4 {
		ops = append(ops, within(patience, w.step)...)
	}
	for _, op := range ops {
		if !op.Answered() {
			return fmt.Errorf("a call failed though there is room again: %v", op)
		}
	}
	return nil
}
