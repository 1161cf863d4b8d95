package campaign

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
)

const (
	// A surge makes surgeCalls every surgeGap, whatever has become of the earlier ones.
	surgeCalls  = 10
	surgeGap    = 10 * time.Millisecond
	surgeLength = 15 * time.Second
)

// surge has a device save faster than starved nodes can take. The steady users must get through. Some
// of the saves must be refused as overloaded, and must not apply. All the others must.
func (t *trial) surge() error {
	a, err := t.open(t.ctx, "extra0", client.Options{})
	if err != nil {
		return err
	}
	defer within(patience, a.Close)
	ctx, cancel := context.WithTimeout(t.ctx, surgeLength+2*patience)
	defer cancel()
	folder := fmt.Sprintf("%s/surge%d", workDir, unique())
	if _, err := a.Apply(ctx, client.Mkdir(folder, client.Attr{})); err != nil {
		return err
	}
	var calls sync.WaitGroup
	outcomes := make([]error, surgeCalls*int(surgeLength/surgeGap))
	feed := t.starve(harm.StutterPeriod/10, t.cluster.Members()...)
	for i := range outcomes {
		calls.Go(func() { _, outcomes[i] = a.Apply(ctx, client.Mkdir(fmt.Sprint(folder, "/", i), client.Attr{})) })
		if i%surgeCalls == 0 {
			sleep(ctx, surgeGap)
		}
	}
	feed()
	calls.Wait()
	_, entries, err := a.ReadDir(ctx, folder)
	if err != nil {
		return err
	}
	_, err = a.Apply(ctx, client.RemoveAll(folder))
	return errors.Join(err, judgeSurge(outcomes, entries), t.progress(t.ctx))
}

func judgeSurge(outcomes []error, entries []client.Info) error {
	exists := map[string]bool{}
	for _, e := range entries {
		exists[e.Name] = true
	}
	for i, err := range outcomes {
		if err != nil && !errors.Is(err, client.ErrOverloaded) || exists[fmt.Sprint(i)] != (err == nil) {
			return fmt.Errorf("save %d of a surge ended with %v, and exists: %v", i, err, exists[fmt.Sprint(i)])
		}
	}
	if len(entries) == len(outcomes) {
		return errMissed
	}
	return nil
}
