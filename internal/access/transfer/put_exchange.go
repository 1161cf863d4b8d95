package transfer

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
)

// Where a file and a directory change places, a quota may have no room for both.
// The old entries then go in the same update that saves the new ones, or the first of those if they are too many.

// crowded holds the edits that have no room beside a displaced file, in their order.
type crowded struct {
	edits []edit
	names map[string]bool
}

func (c *crowded) add(e edit) {
	if e.displaces != nil {
		e.changes[0] = client.Unlink(e.name)
		e.displaces = nil
	}
	if c.names == nil {
		c.names = map[string]bool{}
	}
	c.names[e.name] = true
	c.edits = append(c.edits, e)
}

// takeDescendants adds the edits whose directories are waiting here, and returns the others.
func (c *crowded) takeDescendants(batch []edit) (others []edit) {
	for _, e := range batch {
		if isInAny(c.names, e.name) {
			c.add(e)
		} else {
			others = append(others, e)
		}
	}
	return others
}

// succeedsFile reports whether an edit makes or fills a directory that takes a file's place.
func (p *putter) succeedsFile(e edit) bool {
	isAbove := func(d *displaced) bool { return strings.HasPrefix(e.name, d.name+"/") }
	return e.displaces != nil || e.creates && slices.ContainsFunc(p.displaced, isAbove)
}

// exchange makes that update. It comes before all other deletions, since a quota may still refuse it.
func (p *putter) exchange() error {
	unstaged := slices.DeleteFunc(slices.Clone(p.extras), func(e savedExtra) bool { return !e.successor.lacksRoom() })
	if len(unstaged)+len(p.crowded.edits) == 0 || !p.isComplete() {
		return nil
	}
	var batch []edit
	for _, d := range p.displaced {
		batch = append(batch, d.removal())
	}
	for e := range p.produce(func() {
		for _, extra := range unstaged {
			p.do(func() error { return p.deleteExtra(extra) })
		}
	}) {
		batch = append(batch, e)
	}
	batch = append(batch, p.crowded.edits...)
	if !p.isComplete() {
		return nil
	}
	var inside []edit
	if countChanges(batch) > client.MaxChanges {
		batch, inside = removingWhole(batch, p.treesOf(unstaged))
	}
	first := len(batch)
	for count := countChanges(batch); count > client.MaxChanges; count -= len(batch[first].changes) {
		first--
	}
	if rest := batch[first:]; len(rest) > len(p.crowded.edits) || len(rest) > 0 && !p.hasRoomFor(slices.Concat(batch, inside)) {
		return &fs.PathError{Op: "put", Path: batch[len(batch)-1].name, Err: client.ErrOverQuota}
	}
	if err := p.apply(batch[:first]); err != nil {
		return err
	}
	for _, e := range inside {
		p.Report(*e.report)
	}
	p.displaced = nil
	p.crowded = crowded{}
	for rest := range slices.Chunk(batch[first:], maxBatch) {
		p.save(rest)
	}
	return nil
}

// hasRoomFor reports whether the quotas will hold what some edits leave. It is for those that take several updates, all uploaded by now.
func (p *putter) hasRoomFor(edits []edit) bool {
	var need client.Usage
	for _, d := range p.displaced {
		need.Files, need.Bytes = need.Files-1, need.Bytes-d.back.Size
	}
	for _, e := range edits {
		switch {
		case e.report == nil:
		case e.report.Action == Delete:
			need.Files, need.Bytes = need.Files-1, need.Bytes-e.report.Size
		case e.report.Action == Create:
			need.Files, need.Bytes = need.Files+1, need.Bytes+e.report.Size
		default:
			need.Bytes += e.report.Size
		}
	}
	quotas, err := p.client.QuotasAt(p.ctx, path.Dir(p.crowded.edits[0].name))
	return err == nil && !slices.ContainsFunc(quotas, func(q client.Quota) bool { return !HasRoom(q, need) })
}

// HasRoom reports whether a quota allows so much more.
func HasRoom(q client.Quota, more client.Usage) bool {
	if q.Used == nil {
		return true
	}
	lacksBytes := more.Bytes > 0 && q.Limit.Bytes > 0 && q.Used.Bytes+more.Bytes > q.Limit.Bytes
	lacksFiles := more.Files > 0 && q.Limit.Files > 0 && q.Used.Files+more.Files > q.Limit.Files
	return !lacksBytes && !lacksFiles
}

// treesOf returns what some directories held when the transfer looked, by their paths.
func (p *putter) treesOf(dirs []savedExtra) map[string][32]byte {
	trees := map[string][32]byte{}
	for _, dir := range dirs {
		_, name := p.paths(dir.relative)
		trees[name] = dir.info.Tree
	}
	return trees
}

// removingWhole has each of some directories go in one change, on condition that it holds what it did.
// It also returns the edits for which that stands.
func removingWhole(batch []edit, trees map[string][32]byte) (short, inside []edit) {
	due := map[string]bool{}
	for name := range trees {
		due[name] = true
	}
	for _, e := range batch {
		if due[e.name] { // Its entries have come before, and its successor follows.
			e.changes = []client.Change{client.RemoveAll(e.name).IfTree(trees[e.name])}
			delete(due, e.name)
		}
		if isInAny(due, e.name) {
			inside = append(inside, e)
		} else {
			short = append(short, e)
		}
	}
	return short, inside
}

func countChanges(batch []edit) (n int) {
	for _, e := range batch {
		n += len(e.changes)
	}
	return n
}

// leaveOutCrowded names the entries that exchange has not saved.
func (p *putter) leaveOutCrowded() {
	for _, e := range p.crowded.edits {
		p.refused[e.name] = true
		p.do(func() error { return &fs.PathError{Op: "put", Path: e.name, Err: client.ErrOverQuota} })
	}
	p.crowded = crowded{}
}
