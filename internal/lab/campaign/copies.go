package campaign

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
)

// twinSteps is how many steps each copy of a home takes, with no pause.
const twinSteps = 40

// copyHome copies the victim's home, often with an update in its journal. Both
// copies then work at once while a node dies, and all their calls must be answered.
func (t *trial) copyHome() error {
	moments := []string{signed, sent, answered, never}
	if err := t.runVictim(moments[t.rand.IntN(len(moments))]); err != nil {
		return err
	}
	twinName := fmt.Sprint("twin", unique())
	if err := harm.Run("cp", "-a", t.home(victimName), t.home(twinName)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	var twins errgroup.Group
	for _, name := range []string{victimName, twinName} {
		seed := t.rand.Uint64()
		twins.Go(func() error { return t.workAsTwin(ctx, name, seed) })
	}
	killed := t.do("kill", t.target())
	return errors.Join(killed, twins.Wait())
}

// workAsTwin uses one copy of a home, and has a colleague compare its note.
func (t *trial) workAsTwin(ctx context.Context, name string, seed uint64) error {
	a, err := t.open(ctx, name, client.Options{})
	if err != nil {
		return err
	}
	defer a.Close(ctx)
	w := sharedWorker(a, seed, "")
	for range twinSteps {
		for _, op := range w.step(ctx) {
			if !op.Answered() {
				return fmt.Errorf("a copy of a home failed: %v", op)
			}
		}
	}
	if op := t.devices[0].compare(ctx, a.note(ctx), false); op.Outcome != history.Consistent {
		return fmt.Errorf("the note of a copy of a home: %v", op)
	}
	return nil
}
