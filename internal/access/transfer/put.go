package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"forkguard.dev/forkguard/client"
)

// maxBatch is how many entries go into one update. Each takes up to two changes.
const maxBatch = 1024

type putter struct {
	*walk
	Sync
	tree       *client.Subtree // nil if a dry run has found none
	client     *client.Client
	boundary   *boundary
	local, top string          // the tree's two paths
	queue      chan edit       // a directory's precedes its children's
	refused    map[string]bool // the entries that could not be made; only save uses it
	hasSaved   bool
	growing    bool // see Options

	// Adding an entry moves its directory's time, so directories get theirs last.
	mu    sync.Mutex
	dirs  map[string]client.Change
	stale map[string]bool // the directories that need it

	matched   []matchedFile // see confirm
	extras    []savedExtra
	displaced []*displaced // only save adds to it
	crowded   crowded      // likewise
}

// An edit is the changes for one entry. Nothing is saved but through one.
type edit struct {
	name      string
	changes   []client.Change
	creates   bool
	displaces *displaced // or nil
	report    *Change    // once it is saved
	basis     *basis     // nil if it is right whatever the entry holds
}

// PutTree makes the directory name hold all that the local directory does. It
// sends nothing for entries that are already the same.
func PutTree(ctx context.Context, c *client.Client, local, name string, options Options) error {
	options = options.withDefaults()
	if slices.Contains(strings.Split(name, "/"), "..") { // which Clean would hide from the client
		return &fs.PathError{Op: "put", Path: name, Err: client.ErrInvalid}
	}
	name = path.Clean(name)
	var info fs.FileInfo
	bounds, err := fromDisk(options.Observer, func() (_ *boundary, err error) {
		info, err = os.Stat(local)
		if err := cmp.Or(err, CheckSource(local)); err != nil {
			return nil, err
		}
		return newBoundary(local)
	})
	if err != nil {
		return err
	}
	bounds.savingAs(name)
	p := &putter{
		walk: newWalk(ctx, options.Observer), Sync: options.Sync, client: c, boundary: bounds, local: strings.TrimRight(local, "/"), top: name,
		refused: map[string]bool{}, dirs: map[string]client.Change{}, stale: map[string]bool{}, growing: options.Growing,
	}
	defer p.cancel()
	if p.Delete && bounds.isInOutput() {
		return fmt.Errorf("%s is a mounted part of %s, and would itself be deleted", local, name)
	}
	old, err := p.openTop(info)
	if err != nil {
		return err
	}
	p.saveAll(func() {
		p.directory(func() error { return p.putDir(".", info, old) })
		p.wait()
		p.do(p.confirm)
		p.wait()
	})
	p.do(p.exchange)
	p.leaveOutCrowded()
	p.settleDisplaced()
	if p.mayDelete(len(p.extras)) {
		p.saveAll(p.deleteExtras)
	}
	p.discardSuccessors()
	p.saveAll(p.setTimes)
	if p.stale[name] && !p.DryRun {
		p.do(func() error { return p.setTop(name, info) })
	}
	if err := p.result(); err != nil || !p.hasSaved {
		return err
	}
	return p.learn(ctx)
}

// openTop returns the directory that is put, which it makes if need be. In a dry run it may return nil.
func (p *putter) openTop(info fs.FileInfo) (_ *client.Info, err error) {
	p.tree, err = p.subtree()
	if errors.Is(err, client.ErrNotExist) {
		if p.DryRun {
			return nil, nil
		}
		if err := ApplyWithParents(p.ctx, p.client, p.top, client.EnsureDir(p.top, AttrOf(info)), p.observer); err != nil {
			return nil, err
		}
		p.Report(*p.change(Create, p.top, info))
		p.tree, err = p.subtree()
	}
	if err != nil {
		return nil, err
	}
	if !p.tree.Top().IsDir() {
		return nil, &fs.PathError{Op: "put", Path: p.top, Err: client.ErrNotDir}
	}
	return new(p.tree.Top()), nil
}

// subtree stays as it is now if the transfer deletes, so that nothing is taken for an extra that is saved later.
func (p *putter) subtree() (*client.Subtree, error) {
	if !p.Delete {
		return p.client.Subtree(p.ctx, p.top)
	}
	view, err := p.client.View(p.ctx)
	if err != nil {
		return nil, err
	}
	return view.Subtree(p.ctx, p.top)
}

// saveAll returns once all that produce has queued is saved or refused.
// Whatever has gathered while one update was being saved makes up the next.
func (p *putter) saveAll(produce func()) {
	for first := range p.produce(produce) {
		batch := []edit{first}
		for len(batch) < maxBatch && len(p.queue) > 0 {
			batch = append(batch, <-p.queue)
		}
		p.save(batch)
	}
}

// produce runs a function that queues edits, and returns those as they come.
func (p *putter) produce(run func()) <-chan edit {
	queue := make(chan edit, maxBatch)
	p.queue = queue
	go func() {
		run()
		close(queue)
	}()
	return queue
}

func (p *putter) setTimes() {
	for dir := range p.stale {
		if dir != p.top {
			// EnsureDir is refused if a colleague has put a file there.
			p.queue <- edit{name: dir, changes: []client.Change{p.dirs[dir], client.EnsureDir(dir, client.Attr{})}}
		}
	}
}

// learn lists the directories that have changed, so that the next transfer need not. All is saved by now, so only a lie is a failure.
func (p *putter) learn(ctx context.Context) error {
	w := newWalk(ctx, quiet{p.observer})
	var tree *client.Subtree
	var list func(name string, dir *client.Info) error
	list = func(name string, dir *client.Info) error {
		listing, err := tree.List(w.ctx, name, dir)
		for _, child := range listing.Entries {
			below := path.Join(name, child.Name)
			if _, wasPut := p.dirs[below]; wasPut && child.IsDir() && checkName(name, child.Name) == nil {
				w.directory(func() error { return list(below, child) })
			}
		}
		return err
	}
	w.do(func() (err error) {
		if tree, err = p.client.Subtree(w.ctx, p.top); err != nil {
			return err
		}
		return list(p.top, new(tree.Top()))
	})
	w.wait()
	if err := w.result(); errors.Is(err, client.ErrTampering) {
		return err
	}
	return nil
}

// quiet is an Observer that is told of no entry that is skipped.
type quiet struct{ Observer }

func (quiet) Skipped(error) {}

func (p *putter) change(action Action, name string, info fs.FileInfo) *Change {
	relative := strings.TrimPrefix(strings.TrimPrefix(name, p.top), "/")
	return new(newChange(action, cmp.Or(relative, "."), info.Mode(), info.Size()))
}

// setTop sets the attributes of the directory that is put. They are under the rule of the
// one above it, where the user need not be a writer, so they go apart and may be refused.
func (p *putter) setTop(name string, info fs.FileInfo) error {
	if name == "/" {
		return nil
	}
	_, err := p.client.Apply(p.ctx, updateDir(name, info, new(p.tree.Top())))
	if errors.Is(err, client.ErrPermission) {
		p.observer.Skipped(fmt.Errorf("the mode and time of %s itself: %w", name, client.ErrPermission))
		return nil
	}
	return err
}

// updateDir gives old, and no other directory, the attributes of a local one. A mode that is right is not set again, since a colleague may change it meanwhile.
func updateDir(name string, info fs.FileInfo, old *client.Info) client.Change {
	attr := AttrOf(info)
	if hasMode(info, old.Mode&modeBits) {
		attr.Mode = nil
	}
	return client.SetAttr(name, attr).IfID(old.ID)
}

// apply makes one update of a batch.
func (p *putter) apply(batch []edit) error {
	defer p.observer.Advanced(0)
	var changes []client.Change
	for _, e := range batch {
		changes = append(changes, e.basis.guard(e.changes[0]))
		changes = append(changes, e.changes[1:]...)
	}
	if !p.DryRun {
		p.hasSaved = true
		if _, err := p.client.Apply(p.ctx, changes...); err != nil {
			return err
		}
	}
	for _, e := range batch {
		if e.displaces != nil {
			p.displaced = append(p.displaced, e.displaces)
		}
		if e.report != nil {
			p.Report(*e.report)
		}
	}
	return nil
}

// save applies a batch. An update is refused as a whole, so it halves one until it has found the entries at fault.
func (p *putter) save(batch []edit) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(e edit) bool { return isInAny(p.refused, e.name) })
	batch = p.crowded.takeDescendants(batch)
	if len(batch) == 0 || p.ctx.Err() != nil {
		return
	}
	err := p.apply(batch)
	switch half := len(batch) / 2; {
	case err == nil:
	case !concernsOneEntry(err):
		p.fail(err)
	case half > 0:
		p.save(batch[:half])
		p.save(batch[half:])
	case batch[0].basis.isRefuted(err):
		p.do(func() error { return p.reconsider(batch[0]) })
	case errors.Is(err, client.ErrOverQuota) && p.succeedsFile(batch[0]):
		p.crowded.add(batch[0])
	default:
		p.refused[batch[0].name] = batch[0].creates
		p.leaveOut(naming(batch[0].name, err))
	}
}

// naming puts an entry's name in its refusal, which may have a temporary one.
func naming(name string, err error) error {
	failed, ok := err.(*client.Error)
	if !ok {
		return err
	}
	named := *failed
	named.Path = name
	return &named
}

// isInAny reports whether an entry, or a directory above it, is in a set.
func isInAny(set map[string]bool, name string) bool {
	for ; len(set) > 0 && name != "/"; name = path.Dir(name) {
		if set[name] {
			return true
		}
	}
	return false
}

// enqueue adds a change that creates an entry, in place of old if there is one.
func (p *putter) enqueue(name string, info fs.FileInfo, old *client.Info, change client.Change) {
	e := p.creation(name, info, old, change)
	if p.Update {
		e.basis = &basis{seen: old, demand: notNewer, kind: info.Mode().Type(), modTime: info.ModTime()}
	}
	p.queue <- e
}

func (p *putter) creation(name string, info fs.FileInfo, old *client.Info, change client.Change) edit {
	p.noteStale(path.Dir(name))
	action := Create
	if old != nil {
		action = Replace
	}
	return edit{name: name, changes: inPlaceOf(old, name, info.Mode().Type(), change), creates: true, report: p.change(action, name, info)}
}

// inPlaceOf has any other names of old keep what they have: the local files need not be one file.
func inPlaceOf(old *client.Info, name string, kind fs.FileMode, change client.Change) []client.Change {
	if old != nil && (old.Mode.Type() != kind || old.IsLinked() || hasSpecialMark(old)) {
		return []client.Change{client.Unlink(name), change}
	}
	return []client.Change{change}
}

func (p *putter) noteStale(dir string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stale[dir] = true
}

// keep brings the attributes of an entry that is otherwise the same up to date.
func (p *putter) keep(name string, info fs.FileInfo, old *client.Info) {
	sameTime := isSameTime(info.ModTime(), old.ModTime)
	if old.Mode.Type() == fs.ModeSymlink { // see fetchedLinkTimes
		sameTime = old.ModTime.UnixMicro() == info.ModTime().UnixMicro()
	}
	if hasMode(info, old.Mode&modeBits) && sameTime {
		return
	}
	if name == p.top {
		if name != "/" {
			p.Report(*p.change(SetAttributes, name, info))
		}
		p.noteStale(name)
		return
	}
	e := edit{name: name, changes: []client.Change{client.SetAttr(name, AttrOf(info))}, report: p.change(SetAttributes, name, info)}
	if old.IsLinked() {
		own := *old
		if mode := SavedMode(info.Mode()); mode != nil {
			own.Mode = old.Mode.Type() | *mode
		}
		own.ModTime = info.ModTime()
		e = p.creation(name, info, old, client.Recreate(name, own))
	}
	if old.IsDir() {
		e.changes[0] = updateDir(name, info, old)
	} else {
		e.basis = &basis{seen: old, demand: sameContents}
	}
	p.queue <- e
}

// paths returns the two paths of an entry, given its path from the top.
// The local one is not cleaned: ".." after a symlink is the kernel's business.
func (p *putter) paths(relative string) (local, name string) {
	return p.local + "/" + relative, path.Join(p.top, relative)
}

func (p *putter) putDir(relative string, info fs.FileInfo, old *client.Info) error {
	local, name := p.paths(relative)
	entries, err := fromDisk(p.observer, func() ([]fs.DirEntry, error) {
		if err := checkFolderIsNotPrivate(local); err != nil {
			return nil, err
		}
		return os.ReadDir(local)
	})
	if err != nil {
		return err
	}
	setTime := client.SetAttr(name, client.Attr{ModTime: new(info.ModTime())})
	if old != nil && old.IsDir() {
		setTime = setTime.IfID(old.ID)
	}
	p.mu.Lock()
	p.dirs[name] = setTime
	p.mu.Unlock()
	unmet := map[string]*client.Info{}
	if old != nil && old.Mode.IsDir() {
		p.keep(name, info, old)
		listing, err := p.tree.List(p.ctx, name, old)
		if err != nil {
			return err
		}
		for _, child := range listing.Entries {
			unmet[child.Name] = child
		}
	} else {
		if err := p.client.MayWrite(p.ctx, name); err != nil {
			return err
		}
		p.makeDir(p.creation(name, info, old, client.EnsureDir(name, AttrOf(info))), old)
	}
	for _, e := range entries {
		if below := path.Join(relative, e.Name()); !p.Exclude.Match(below, e.IsDir()) {
			p.do(func() error { return p.putEntry(below, unmet[e.Name()]) })
			delete(unmet, e.Name())
		}
	}
	for _, child := range unmet {
		if p.Delete {
			p.do(func() error { return p.noteExtra(relative, child) })
		}
	}
	return nil
}

// putEntry decides what becomes of each entry below the top. old is what is saved there now, if anything.
func (p *putter) putEntry(relative string, old *client.Info) error {
	if err := p.boundary.check(relative); err != nil {
		return err
	}
	local, name := p.paths(relative)
	if strings.HasPrefix(path.Base(relative), partialPrefix) {
		p.observer.Skipped(fmt.Errorf("%s is what a get has not finished", local))
		return nil
	}
	info, err := fromDisk(p.observer, func() (fs.FileInfo, error) { return os.Lstat(local) })
	if err != nil {
		return err
	}
	switch kind := info.Mode().Type(); {
	case kind == fs.ModeDir:
		p.directory(func() error { return p.putDir(relative, info, old) })
	case kind != 0 && kind != fs.ModeSymlink:
		p.observer.Skipped(notPlain(local))
	case old != nil && old.IsDir():
		if !p.deletes(relative, true) {
			return &fs.PathError{Op: "put", Path: name, Err: client.ErrIsDir}
		}
		p.file(info.Size(), func() error { return p.stageSuccessor(relative, info, old) })
	case kind == fs.ModeSymlink:
		return p.putLink(local, name, info, old)
	case p.Update && isFile(old) && old.ModTime.After(info.ModTime()):
	default:
		p.file(info.Size(), func() error { return p.putFile(local, name, old) })
	}
	return nil
}

func isFile(info *client.Info) bool { return info != nil && info.Mode.IsRegular() && !IsSpecial(info) }

func (p *putter) putLink(local, name string, info fs.FileInfo, old *client.Info) error {
	target, err := fromDisk(p.observer, func() (string, error) { return os.Readlink(local) })
	if err != nil {
		return err
	}
	if old != nil && old.Target == target {
		p.keep(name, info, old)
	} else {
		p.enqueue(name, info, old, client.Symlink(name, target, AttrOf(info)))
	}
	return nil
}

func notPlain(name string) error {
	return fmt.Errorf("%s is not a file, a directory or a symlink", name)
}

// A matchedFile holds the bytes that are saved under its name.
type matchedFile struct {
	local, name string
	info        fs.FileInfo
	old         *client.Info
}

func (p *putter) putFile(local, name string, old *client.Info) error {
	if !isFile(old) {
		return p.send(local, name, old)
	}
	var same bool
	info, err := readVersion(local, noFollow, p.growing, p.observer, nil, func(r io.Reader, info fs.FileInfo) (err error) {
		same, err = p.unchanged(local, r, info, old)
		return err
	})
	if err != nil {
		return err
	}
	if !same {
		return p.send(local, name, old)
	}
	p.mu.Lock()
	p.matched = append(p.matched, matchedFile{local, name, info, old})
	isFull := len(p.matched) == maxMatched
	p.mu.Unlock()
	if isFull {
		return p.confirm()
	}
	return nil
}

// maxMatched bounds the memory of the files that await confirm.
const maxMatched = 1 << 17

// confirm asks about the blocks of all matched files at once. Saving it again mends a file whose blocks are lost.
func (p *putter) confirm() error {
	p.mu.Lock()
	files := p.matched
	p.matched = nil
	p.mu.Unlock()
	saved := make([]*client.Info, len(files))
	for i, f := range files {
		saved[i] = f.old
	}
	isLacking, err := p.client.Lacking(p.ctx, saved)
	if err != nil {
		return err
	}
	for i, f := range files {
		if isLacking[i] {
			p.observer.Found(f.old.Size)
			p.do(func() error { return p.send(f.local, f.name, f.old) })
		} else {
			p.keep(f.name, f.info, f.old)
		}
	}
	return nil
}

func (p *putter) send(local, name string, old *client.Info) error {
	content, info, err := p.upload(local, name)
	if err == nil {
		p.enqueue(name, info, old, client.Write(name, content, AttrOf(info)))
	}
	return err
}

func (p *putter) upload(local, name string) (*client.Content, fs.FileInfo, error) {
	if err := p.client.MayWrite(p.ctx, name); err != nil { // or it would be uploaded for nothing
		return nil, nil, err
	}
	var content *client.Content
	info, err := readToSave(local, noFollow, p.growing, p.observer, func(r io.Reader, _ fs.FileInfo) (err error) {
		if !p.DryRun {
			content, err = Upload(p.ctx, p.client, name, local, r, p.observer)
		} else if holdsKey(p.client, readSmall(local)) {
			err = keyError(local)
		}
		return err
	})
	return content, info, err
}

// unchanged reports whether old holds r's bytes, which it always reads. No time is
// proof: reproducible builds give every output the same mtime, and old may have been
// saved from another folder or by somebody else.
func (p *putter) unchanged(local string, r io.Reader, info fs.FileInfo, old *client.Info) (bool, error) {
	if old.Size != info.Size() {
		return false, nil
	}
	// Bytes that match are a whole version, so they need no second pass.
	in := newSource(r, r, p.observer)
	in.limit = old.Size
	same, err := p.tree.Matches(p.ctx, old, in)
	if same && holdsKey(p.client, in.head) {
		return false, fmt.Errorf("%w, but it has been saved before: replace that key", keyError(local))
	}
	if !same {
		p.observer.Found(old.Size) // it is read once more
	}
	return same, cmp.Or(in.err, err)
}
