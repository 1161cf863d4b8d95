package state

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A change is charged what its paths hold after it, less what they held before. No action
// needs a rule of its own: all pass through editor.place, and one that alters a linked file
// rewrites every name. An update looks at a quota's counter only if it changes that usage.

// A replacement is what one placement did at a path. Either leaf may be nil.
type replacement struct {
	path          format.Path
	before, after *merkle.Node
}

// An account is what an editor keeps for quotas.
type account struct {
	replaced []replacement // by the change under way
	// unreached, unless nil, are the other names of a file, of which the change only struck one off.
	unreached locations
	charges   map[format.QuotaID]charge
}

// A charge is what an update does to the usage of one quota.
type charge struct {
	format.Usage
	// These are the last changes that added bytes and files. A refusal names one of them,
	// so that a client can leave that change out and save the others.
	bytesChange, filesChange uint16
}

func (ed *editor) quotasOf(path format.Path) []format.QuotaID {
	parent, _ := split(path)
	return ed.policy.QuotasOver(parent)
}

// noteReplacement comes before a placement.
func (ed *editor) noteReplacement(path format.Path, p placement) {
	if len(ed.policy.quotas.users) == 0 && len(ed.quotasOf(path)) == 0 {
		return
	}
	parent, _ := split(path)
	dir, _ := descend(ed.walk, ed.root, parent, nil)
	ed.account.replaced = append(ed.account.replaced, replacement{path, ed.walk.Get(dir, p.tag), p.leaf})
}

// takeReplacements returns one for each path that the last change altered. They are good until the next.
func (a *account) takeReplacements() []replacement {
	all := a.replaced
	a.replaced = all[:0]
	if len(all) == 1 {
		return all
	}
	var merged []replacement
	places := map[string]int{}
	for _, r := range all {
		key := string(codec.Encode(&r.path))
		if i, seen := places[key]; seen {
			merged[i].after = r.after
		} else {
			places[key] = len(merged)
			merged = append(merged, r)
		}
	}
	return merged
}

// chargeChange follows the index-th change of an update, if that has succeeded.
func (ed *editor) chargeChange(c *format.Change, index uint16) format.Status {
	if len(ed.account.replaced) == 0 {
		return format.OK
	}
	if ed.account.unreached != nil {
		return ed.chargeDetached()
	}
	crosses := c.Action.Moves() && !slices.Equal(ed.quotasOf(c.Path), ed.quotasOf(c.To))
	withTrees := crosses || c.Action == format.RemoveTree
	gone, come := quotaCounts{}, quotaCounts{}
	for _, r := range ed.account.takeReplacements() {
		// Moving a directory does not reach the other names of the files in it.
		if crosses && r.before != nil && decodeEntry(ed.walk.Value(r.before)).Linked > 0 {
			return format.CrossZone
		}
		dirs := ed.quotasOf(r.path)
		isCounted := ed.count(gone, dirs, r.before, withTrees) && ed.count(come, dirs, r.after, withTrees)
		if !isCounted && crosses {
			return format.CrossZone // so it is copied
		}
		if !isCounted {
			return format.TooLarge
		}
	}
	ed.account.add(gone, come, index)
	return format.OK
}

// chargeDetached is chargeChange for an update's only change, which has removed one name of a file without reaching the
// others. The registry says which quotas still have one of those, and so the file's bytes.
func (ed *editor) chargeDetached() format.Status {
	removed := ed.account.takeReplacements()[0]
	dirs := ed.quotasOf(removed.path)
	keeping := 0 // of the outermost
	located := map[format.Stamp]bool{detached.dir: true}
	for _, at := range ed.account.unreached {
		if keeping == len(dirs) || located[at.dir] {
			continue
		}
		located[at.dir] = true
		if ed.overBudget() {
			return format.TooLarge
		}
		others := ed.policy.QuotasOver(ed.records.path(ed.walk, at))
		for keeping < min(len(dirs), len(others)) && dirs[keeping] == others[keeping] {
			keeping++
		}
	}
	gone, come := quotaCounts{}, quotaCounts{}
	ed.count(gone, dirs, removed.before, false)
	ed.count(come, dirs[:keeping], removed.before, false)
	for id, count := range come {
		come[id] = UsageCount{Usage: format.Usage{Bytes: count.Bytes}}
	}
	ed.account.add(gone, come, 0)
	return format.OK
}

type quotaCounts map[format.QuotaID]UsageCount

func (q quotaCounts) add(id format.QuotaID, e *format.Entry) {
	count := q[id]
	count.Add(e)
	q[id] = count
}

// count adds a leaf, and perhaps all below it, for its creator and for some directories. It reports false if the meter ran out.
func (ed *editor) count(counts quotaCounts, dirs []format.QuotaID, leaf *merkle.Node, withTree bool) bool {
	if leaf == nil {
		return true
	}
	finished := true
	var visit func(*merkle.Node, []byte) bool
	visit = func(n *merkle.Node, value []byte) bool {
		if n != leaf && ed.overBudget() {
			finished = false
			return false
		}
		ed.countEntry(counts, dirs, decodeEntry(value))
		if withTree && n.Children() != nil {
			ed.walk.Range(n.Children(), nil, visit)
		}
		return finished
	}
	return visit(leaf, ed.walk.Value(leaf))
}

// countCost is charged for each directory's quota that counts an entry, since they can be nested deeply.
const countCost = 8

func (ed *editor) countEntry(counts quotaCounts, dirs []format.QuotaID, e format.Entry) {
	user, known := ed.policy.Creator(&e)
	if q := ed.policy.quotas.users[user]; known && q != nil {
		counts.add(q.ID, &e)
	}
	ed.walk.Charge(countCost * len(dirs))
	for _, id := range dirs {
		counts.add(id, &e)
	}
}

// add charges the difference between two counts to the index-th change.
func (a *account) add(gone, come quotaCounts, index uint16) {
	if a.charges == nil && len(gone)+len(come) > 0 {
		a.charges = map[format.QuotaID]charge{}
	}
	for id, count := range gone {
		c := a.charges[id]
		c.Usage = c.Minus(count.Usage)
		a.charges[id] = c
	}
	for id, count := range come {
		c := a.charges[id]
		c.Usage = c.Plus(count.Usage)
		growth := count.Minus(gone[id].Usage)
		if growth.Bytes.Exceeds(0) {
			c.bytesChange = index
		}
		if growth.Files.Exceeds(0) {
			c.filesChange = index
		}
		a.charges[id] = c
	}
}

// settleCharges moves the counters, and refuses an update that would raise one above its limit.
func (ed *editor) settleCharges() format.Result {
	if len(ed.account.charges) == 0 {
		return format.Result{}
	}
	for _, id := range slices.Sorted(maps.Keys(ed.account.charges)) {
		c := ed.account.charges[id]
		if c.Usage == (format.Usage{}) {
			continue
		}
		if ed.overBudget() {
			return format.Result{Status: format.TooLarge}
		}
		counter := ed.records.usage(ed.walk, id).Plus(c.Usage)
		if refusal := c.judge(&ed.policy.Quotas[id], counter); refusal.Status != format.OK {
			return refusal
		}
		ed.records.set(ed.walk, usageTag(id), &counter)
	}
	return format.Result{}
}

// judge says whether a charge may bring a quota's counter to a value.
func (c charge) judge(q *format.Quota, counter format.Usage) format.Result {
	if q.Base == nil {
		return format.Result{}
	}
	used := q.Base.Plus(counter)
	switch {
	case c.Bytes.Exceeds(0) && q.MaxBytes > 0 && used.Bytes.Exceeds(q.MaxBytes):
		return format.Result{Status: format.OverQuota, Change: c.bytesChange}
	case c.Files.Exceeds(0) && q.MaxFiles > 0 && used.Files.Exceeds(q.MaxFiles):
		return format.Result{Status: format.OverQuota, Change: c.filesChange}
	}
	return format.Result{}
}
