package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"forkguard.dev/forkguard/client"
)

// A Tally counts the files that Check read.
type Tally struct {
	Files, Bad int
	Purged     int   // and so neither good nor bad
	Freed      int   // likewise: scratch files that have left the tree
	Bytes      int64 // of the good ones
}

type checker struct {
	*walk
	client *client.Client
	view   *client.View
	report func(name string, err error)

	mu       sync.Mutex
	tally    Tally
	tampered bool
}

// Check reads all that a view holds at or below name from the servers. It calls
// report, one call at a time, for each file that is damaged, and goes on.
func Check(ctx context.Context, c *client.Client, view *client.View, name string, o Observer, report func(name string, err error)) (Tally, error) {
	info, err := view.Stat(ctx, name)
	if err != nil {
		return Tally{}, err
	}
	k := &checker{walk: newWalk(ctx, o), client: c, view: view, report: report}
	k.do(func() error { return k.entry(name, info) })
	k.wait()
	switch err = k.result(); {
	case k.tampered:
		err = fmt.Errorf("%w: the servers have no good copy of some blocks", client.ErrTampering)
	case k.tally.Bad > 0 && (k.err == nil && ctx.Err() == nil):
		err = fmt.Errorf("%d of the files cannot be read", k.tally.Bad)
	}
	return k.tally, err
}

func (k *checker) entry(name string, info client.Info) error {
	if info.Mode.IsRegular() {
		k.fetch(info.Size, func() error { return k.checkFile(name, info) })
	}
	if !info.IsDir() {
		return nil
	}
	for child, err := range k.view.List(k.ctx, name) {
		if err := cmp.Or(err, context.Cause(k.ctx)); err != nil {
			return err
		}
		if step := func() error { return k.entry(path.Join(name, child.Name), child) }; child.IsDir() {
			k.directory(step)
		} else {
			k.do(step)
		}
	}
	return nil
}

func (k *checker) checkFile(name string, info client.Info) error {
	err := k.client.OpenInfo(info).Verify(k.ctx, meter{k.observer})
	if k.ctx.Err() != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.tally.Files, k.tally.Bytes = k.tally.Files+1, k.tally.Bytes+info.Size
		return nil
	}
	if errors.Is(err, client.ErrPurged) {
		k.tally.Purged++
		return nil
	}
	if info.Scratch && errors.Is(err, client.ErrExpired) {
		k.tally.Freed++
		return nil
	}
	k.tally.Bad, k.tampered = k.tally.Bad+1, k.tampered || errors.Is(err, client.ErrTampering)
	k.report(name, err)
	return nil
}
