package client

import (
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// saveWatchers are those who keep what the client has read, and must hear of its own changes.
type saveWatchers struct{ funcs sync.Map } // of *func(path string)

// OnSave has f told of each path whose contents this client has replaced, removed or moved, until stop is called.
// A directory stands for all below it. f is called before the save returns, so it must be quick, and must not use c.
// It is told of an update whose outcome is unknown too.
func (c *Client) OnSave(f func(path string)) (stop func()) {
	c.saveWatchers.funcs.Store(&f, nil)
	return func() { c.saveWatchers.funcs.Delete(&f) }
}

func (w *saveWatchers) tell(changes []Change) {
	for f := range w.funcs.Range {
		tell := *f.(*func(string))
		for i := range changes {
			switch h := &changes[i]; h.plain.Action {
			case format.SetAttr, format.EnsureDir, format.Check:
			default:
				tell(h.path)
				if h.to != "" {
					tell(h.to)
				}
			}
		}
	}
}
