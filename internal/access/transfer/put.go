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
	"syscall"

	"forkguard.dev/forkguard/client"
)

// maxBatch is how many entries go into one update. Each takes up to two changes.
const maxBatch = 1024

type putter struct {
	*walk
	client     *client.Client
	boundary   *boundary
	local, top string          // the tree's two paths
	queue      chan edit       // a directory's precedes its children's
	refused    map[string]bool // the entries that could not be made; only save uses it

	// Adding an entry moves its directory's time, so directories get theirs last.
	mu    sync.Mutex
	dirs  map[string]client.Attr
	stale map[string]bool // the directories that need it
}

// An edit is the changes for one entry. Nothing is saved but through one.
type edit struct {
	name    string
	changes []client.Change
	creates bool
}

// PutTree makes the directory name hold all that the local directory does. It
// removes nothing, and sends nothing for entries that are already the same.
func PutTree(ctx context.Context, c *client.Client, local, name string, options Options) error {
	o := options.withDefaults().Observer
	name = path.Clean(name)
	var info fs.FileInfo
	bounds, err := fromDisk(o, func() (_ *boundary, err error) {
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
	old, err := c.Stat(ctx, name)
	if errors.Is(err, client.ErrNotExist) {
		old = client.Info{Mode: fs.ModeDir}
		err = ApplyWithParents(ctx, c, name, client.EnsureDir(name, AttrOf(info)), o)
	}
	if err != nil {
		return err
	}
	if !old.Mode.IsDir() {
		return &fs.PathError{Op: "put", Path: name, Err: client.ErrNotDir}
	}
	p := &putter{
		walk: newWalk(ctx, o), client: c, boundary: bounds, local: strings.TrimRight(local, "/"), top: name,
		queue: make(chan edit, maxBatch), refused: map[string]bool{},
		dirs: map[string]client.Attr{}, stale: map[string]bool{},
	}
	go func() {
		p.directory(func() error { return p.putDir(".", info, &old) })
		p.wait()
		for dir := range p.stale {
			if dir != name {
				p.queue <- edit{name: dir, changes: []client.Change{client.SetAttr(dir, p.dirs[dir])}}
			}
		}
		close(p.queue)
	}()
	// Whatever has gathered while one update was being saved makes up the next.
	for first := range p.queue {
		batch := []edit{first}
		for len(batch) < maxBatch && len(p.queue) > 0 {
			batch = append(batch, <-p.queue)
		}
		if p.ctx.Err() == nil {
			p.save(batch)
		}
	}
	if p.stale[name] && p.ctx.Err() == nil {
		p.do(func() error { return p.setTop(name, info) })
	}
	return p.result()
}

// setTop sets the attributes of the directory that is put. They are under the rule of the
// one above it, where the user need not be a writer, so they go apart and may be refused.
func (p *putter) setTop(name string, info fs.FileInfo) error {
	if name == "/" {
		return nil
	}
	_, err := p.client.Apply(p.ctx, client.SetAttr(name, AttrOf(info)))
	if errors.Is(err, client.ErrPermission) {
		p.observer.Skipped(fmt.Errorf("the mode and time of %s itself: %w", name, client.ErrPermission))
		return nil
	}
	return err
}

// save applies a batch. An update is refused as a whole, so it halves one until it has found the entries at fault.
func (p *putter) save(batch []edit) {
	var changes []client.Change
	batch = slices.DeleteFunc(slices.Clone(batch), func(e edit) bool { return p.isInRefused(e.name) })
	for _, e := range batch {
		changes = append(changes, e.changes...)
	}
	if len(changes) == 0 || p.ctx.Err() != nil {
		return
	}
	_, err := p.client.Apply(p.ctx, changes...)
	p.observer.Advanced(0)
	switch half := len(batch) / 2; {
	case err == nil:
	case !concernsOneEntry(err):
		p.fail(err)
	case half > 0:
		p.save(batch[:half])
		p.save(batch[half:])
	default:
		p.refused[batch[0].name] = batch[0].creates
		p.leaveOut(err)
	}
}

// isInRefused reports whether an entry, or a directory above it, has been left out already.
func (p *putter) isInRefused(name string) bool {
	for ; len(p.refused) > 0 && name != "/"; name = path.Dir(name) {
		if p.refused[name] {
			return true
		}
	}
	return false
}

// enqueue adds a change that creates an entry, in place of old if there is one. Any
// other names of old keep what they have: the local files need not be one file.
func (p *putter) enqueue(name string, info fs.FileInfo, old *client.Info, change client.Change) {
	p.mu.Lock()
	p.stale[path.Dir(name)] = true
	p.mu.Unlock()
	changes := []client.Change{change}
	if old != nil && (old.Mode.Type() != info.Mode().Type() || old.IsLinked() || IsSpecial(old)) {
		changes = []client.Change{client.Unlink(name), change} // refused if old is a directory
	}
	p.queue <- edit{name: name, changes: changes, creates: true}
}

// keep brings the attributes of an entry that is otherwise the same up to date.
func (p *putter) keep(name string, info fs.FileInfo, old *client.Info) {
	sameTime := old.ModTime.Equal(info.ModTime())
	if old.Mode.Type() == fs.ModeSymlink { // see fetchedLinkTimes
		sameTime = old.ModTime.UnixMicro() == info.ModTime().UnixMicro()
	}
	if old.Mode&modeBits == info.Mode()&modeBits && sameTime {
		return
	}
	if name == p.top {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stale[name] = true
		return
	}
	if old.IsLinked() {
		own := *old
		own.Mode = old.Mode.Type() | info.Mode()&modeBits
		own.ModTime = info.ModTime()
		p.enqueue(name, info, old, client.Recreate(name, own))
		return
	}
	p.queue <- edit{name: name, changes: []client.Change{client.SetAttr(name, AttrOf(info))}}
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
	p.mu.Lock()
	p.dirs[name] = AttrOf(info)
	p.mu.Unlock()
	present := map[string]*client.Info{}
	if old != nil && old.Mode.IsDir() {
		p.keep(name, info, old)
		for child, err := range p.client.List(p.ctx, name) {
			if err != nil {
				return err
			}
			present[child.Name] = &child
			p.observer.Advanced(0)
		}
	} else {
		if err := p.client.MayWrite(p.ctx, name); err != nil {
			return err
		}
		p.enqueue(name, info, old, client.EnsureDir(name, AttrOf(info)))
	}
	for _, e := range entries {
		p.do(func() error { return p.putEntry(path.Join(relative, e.Name()), present[e.Name()]) })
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
	switch info.Mode().Type() {
	case fs.ModeDir:
		p.directory(func() error { return p.putDir(relative, info, old) })
	case 0:
		p.file(info.Size(), func() error { return p.putFile(local, name, old) })
	case fs.ModeSymlink:
		target, err := fromDisk(p.observer, func() (string, error) { return os.Readlink(local) })
		if err != nil {
			return err
		}
		if old != nil && old.Target == target {
			p.keep(name, info, old)
		} else {
			p.enqueue(name, info, old, client.Symlink(name, target, AttrOf(info)))
		}
	default:
		p.observer.Skipped(notPlain(local))
	}
	return nil
}

func notPlain(name string) error {
	return fmt.Errorf("%s is not a file, a directory or a symlink", name)
}

func (p *putter) putFile(local, name string, old *client.Info) error {
	if old != nil && old.Mode.IsRegular() && !IsSpecial(old) {
		var same bool
		info, err := readVersion(local, syscall.O_NOFOLLOW, p.observer, func(r io.Reader, info fs.FileInfo) (err error) {
			same, err = p.unchanged(local, r, info, old)
			return err
		})
		if err != nil {
			return err
		}
		if same {
			p.keep(name, info, old)
			return nil
		}
	}
	if err := p.client.MayWrite(p.ctx, name); err != nil { // or it would be uploaded for nothing
		return err
	}
	var content *client.Content
	info, err := readVersion(local, syscall.O_NOFOLLOW, p.observer, func(r io.Reader, _ fs.FileInfo) (err error) {
		content, err = Upload(p.ctx, p.client, name, local, r, p.observer)
		return err
	})
	if err == nil {
		p.enqueue(name, info, old, client.Write(name, content, AttrOf(info)))
	}
	return err
}

// unchanged reports whether old holds r's bytes, which it always reads. No time is
// proof: reproducible builds give every output the same mtime, and old may have been
// saved from another folder or by somebody else.
func (p *putter) unchanged(local string, r io.Reader, info fs.FileInfo, old *client.Info) (bool, error) {
	if old.Size != info.Size() {
		return false, nil
	}
	saved := p.client.OpenInfo(*old)
	// Bytes that match are a whole version, so they need no second pass.
	in := &localReader{in: io.LimitReader(r, old.Size), observer: p.observer}
	var head keyBuffer
	same, err := saved.Matches(p.ctx, io.TeeReader(in, io.MultiWriter(&head, meter{p.observer})))
	if same && holdsKey(p.client, head) {
		return false, fmt.Errorf("%w, but it has been saved before: replace that key", keyError(local))
	}
	if same { // saving it again mends a file whose blocks are lost
		same, err = saved.Stored(p.ctx)
	}
	if !same {
		p.observer.Found(old.Size) // it is read once more
	}
	return same, cmp.Or(in.err, err)
}
