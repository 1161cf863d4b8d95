package hostile

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
)

// A branch lacks the pins of those on another. These attacks try to make its tally excuse that.
var tallyAttacks = []Attack{
	{"pin-drop", Forked, "fork, and drop every pin at once", pinDrop},
	{"pin-false", Alarmed, "fork, and pin a head of another history", falseEpoch(foreignPin)},
	{"seen-false", Alarmed, "fork, and say that every device has signed past all its pins", falseEpoch(allSeen)},
	{"release-forged", Alarmed, "fork, and order a release that a node has signed", releaseForged},
	{"release-foreign", Alarmed, "fork, and order a true release from the other side", mergeBy(graftRelease)},
}

func pinDrop(p *plot) error {
	return p.forge(func(_ *branch.Branch, h *branch.History) error {
		h.DropsPins = true
		return nil
	})
}

func falseEpoch(falsify func(*branch.Epoch)) func(*plot) error {
	return func(p *plot) error {
		return p.forge(func(_ *branch.Branch, h *branch.History) error {
			h.Add(branch.Draft{Tickets: branch.Random(), Falsify: falsify})
			return nil
		})
	}
}

func foreignPin(e *branch.Epoch) {
	e.State.Tally.Pins = e.State.Tally.Pins.With(format.Head{Size: e.Header.Number, Root: branch.Random()})
}

func allSeen(e *branch.Epoch) {
	for _, d := range e.State.Policy.Devices {
		e.State.Tally.Seen = e.State.Tally.Seen.Raise(d.ID, format.MaxHistory/2)
	}
}

func releaseForged(p *plot) error {
	device := p.policy.Devices[slices.IndexFunc(p.policy.Devices, func(d format.Device) bool { return !d.Revoked })]
	return p.forge(func(_ *branch.Branch, h *branch.History) error {
		release := format.Release{Device: device.ID, View: h.Head()}
		release.Signature = p.server.nodes[0].Key.Sign(format.StructureClaim(p.policy.FS, release.Hash()))
		h.Add(branch.Draft{Releases: []format.Release{release}})
		return nil
	})
}

// graftRelease adds a release that was signed and ordered on another branch since a size, if there is one.
func graftRelease(onto, from *branch.Branch, since uint64) (done bool) {
	var theirs []format.Release
	from.Use(func(h *branch.History) {
		for size := since + 1; size <= h.Size(); size++ {
			theirs = append(theirs, h.At(size).PinChanges.Releases...)
		}
	})
	onto.Use(func(h *branch.History) {
		i := slices.IndexFunc(theirs, func(r format.Release) bool { return !h.Holds(r.View) })
		if i < 0 {
			return
		}
		for h.Size() < theirs[i].View.Size { // so that only the root gives it away
			h.Order(branch.Random())
		}
		h.Add(branch.Draft{Releases: theirs[i : i+1]})
		done = true
	})
	return done
}
