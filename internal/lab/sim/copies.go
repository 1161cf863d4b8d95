package sim

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// maxHomes bounds the honest devices and their copies together.
const maxHomes = honestDevices + 2

// copied returns a home as its copy finds it, knowing itself to be one.
func copied(home *snapshot) *snapshot {
	c := *home
	c.MustDeclare = true
	return &c
}

// clone starts a copy of a home beside the original, on any branch that it fits.
func (w *world) clone(d *device) {
	if len(w.devices) == maxHomes {
		return
	}
	twin := &device{Client: d.Client, home: d.home, window: d.window, disk: copied(d.disk), restored: true}
	twin.boot()
	if b := pick(w, w.branches); b.tip.extends(w.rest(twin)) {
		twin.home = b
	}
	d.restored = true
	w.devices = append(w.devices, twin)
	w.note("copied home", d.Device)
}

// judgeUnprovenCopy is given two sealed devices whose notes settled nothing.
// That needs another copy of the earlier one's home to have worked since.
func (w *world) judgeUnprovenCopy(a, b *device) {
	early, late := a, b
	if early.VectorCheckpoint.Size() > late.VectorCheckpoint.Size() {
		early, late = late, early
	}
	w.require(early.restored, "P5: the sealed note of device %d, which has no copy, settles nothing", early.Device)
	there := w.place(late).at(late.VectorCheckpoint.Size())
	if !there.extends(w.place(early).at(early.VectorCheckpoint.Size())) {
		last := there.devices[early.Device].last
		byAnotherCopy := last != format.Hash{} && !slices.Contains(early.saved, last)
		w.require(byAnotherCopy, "P5: no other copy of device %d has worked across the fork, and its note settles nothing", early.Device)
		w.note("unproven: a copied home, across a fork")
		return
	}
	var own format.Hash // early.Last will not do: it may be the other copy's
	if n := len(early.saved); n > 0 {
		own = early.saved[n-1]
	}
	w.require(there.devices[early.Device].last != own, "P5: device %d still holds its counter, and its note settles nothing", early.Device)
	w.note("unproven: another copy has worked since")
}
