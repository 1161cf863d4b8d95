package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAnUpdateThatOnlyLooksWaitsForAnExclusiveLease(t *testing.T) {
	const holder, other = 1, 2
	onlyIf := func(condition format.Condition, c format.Change) format.Change {
		c.If = condition
		return c
	}
	for name, c := range map[string]struct {
		change  format.Change
		outcome format.Status // once the lease has run out
		waits   bool
	}{
		"removing what is missing":    {fx.Do(format.Remove, "top/d/missing"), format.NotFound, true},
		"moving what is missing":      {fx.Move("top/d/missing", "out"), format.NotFound, true},
		"creating what exists":        {onlyIf(format.IfAbsent, fx.Write("top/d/f", 2)), format.Exists, true},
		"making a directory again":    {mkdir("top/d/sub"), format.Exists, true},
		"ensuring a directory":        {fx.Do(format.EnsureDir, "top/d/sub"), format.OK, true},
		"removing a full directory":   {fx.Do(format.RemoveDir, "top/d"), format.NotEmpty, true},
		"checking a file":             {fx.Do(format.Check, "top/d/f"), format.OK, true},
		"checking the tree above":     {onlyIf(format.IfTree, fx.Do(format.Check, "top")), format.Conflict, true},
		"checking the entry above":    {fx.Do(format.Check, "top"), format.OK, false},
		"ensuring the leased one":     {fx.Do(format.EnsureDir, "top/d"), format.OK, false},
		"removing something far away": {fx.Do(format.Remove, "top/missing"), format.NotFound, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPresentWorld(t)
			w.expect(format.OK, w.update(0, mkdir("top"), mkdir("top/d"), mkdir("top/d/sub"), fx.Write("top/d/f", 1)))
			w.expect(format.OK, w.renewal(holder, lease(7, format.ExclusiveLease, "top/d")))
			renewed := w.size()
			o := w.update(other, c.change)
			o.Update.Unordered = true
			if recalls := w.obstacles(o) > 0; recalls != c.waits {
				t.Errorf("that a node recalls the lease is %v", recalls)
			}
			if c.waits {
				w.expect(format.Leased, o)
			} else {
				w.expect(c.outcome, o)
			}
			w.expect(c.outcome, w.after(renewed, w.update(other, c.change)))
			w.expect(format.OK, w.renewal(holder, nil, 7))
		})
	}
}

func TestAHolderDoesNotWaitForItsOwnLease(t *testing.T) {
	w := newPresentWorld(t)
	w.expect(format.OK, w.update(0, mkdir("d")))
	w.expect(format.OK, w.renewal(1, lease(7, format.ExclusiveLease, "d")))
	o := w.update(1, fx.Do(format.Remove, "d/missing"))
	o.Incarnation = w.renewal(1, nil).Incarnation
	w.expect(format.NotFound, o)
}
