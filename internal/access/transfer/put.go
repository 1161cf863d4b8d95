package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"forkguard.dev/forkguard/client"
)

// maxBatch is how many entries go into one update. Each takes up to two changes.
const maxBatch = 1024

// AttrOf returns what is kept of a local file's attributes.
func AttrOf(info fs.FileInfo) client.Attr {
	return client.Attr{Mode: new(info.Mode() & modeBits), ModTime: new(info.ModTime())}
}

// IsSpecial reports whether a mount has made an entry as a FIFO, a socket or a device.
func IsSpecial(info *client.Info) bool {
	_, special := info.Xattrs[client.SpecialXattr]
	return special
}

// Upload stores what r holds, for the file at name.
func Upload(ctx context.Context, c *client.Client, name string, r io.Reader, o Observer) (*client.Content, error) {
	return c.Upload(ctx, name, io.TeeReader(r, meter{o}))
}

// ApplyWithParents makes a change at name, after making whichever directories
// above it are missing. Those that exist are left alone: they may be under
// rules that do not let this user write.
func ApplyWithParents(ctx context.Context, c *client.Client, name string, change client.Change, o Observer) error {
	_, err := c.Apply(ctx, change)
	o.Advanced(0)
	parent := path.Dir(name)
	if !errors.Is(err, client.ErrNotExist) || parent == "/" {
		return err
	}
	if err := ApplyWithParents(ctx, c, parent, client.EnsureDir(parent, client.Attr{}), o); err != nil {
		return err
	}
	_, err = c.Apply(ctx, change)
	o.Advanced(0)
	return err
}

type putter struct {
	*walk
	client *client.Client
	top    string               // see setTop
	queue  chan []client.Change // each entry's changes; a directory's precede its children's

	// Adding an entry moves its directory's time, so directories get theirs last.
	mu    sync.Mutex
	dirs  map[string]client.Attr
	stale map[string]bool // the directories that need it
}

// PutTree makes the directory name hold all that the local directory does. It
// removes nothing, and sends nothing for entries that are already the same.
func PutTree(ctx context.Context, c *client.Client, local, name string, o Observer) error {
	name = path.Clean(name)
	info, err := os.Stat(local)
	if err != nil {
		return err
	}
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
		walk: newWalk(ctx, o), client: c, top: name, queue: make(chan []client.Change, maxBatch),
		dirs: map[string]client.Attr{}, stale: map[string]bool{},
	}
	go func() {
		p.directory(func() error { return p.putDir(local, name, info, &old) })
		p.wait()
		for dir := range p.stale {
			if dir != name {
				p.queue <- []client.Change{client.SetAttr(dir, p.dirs[dir])}
			}
		}
		close(p.queue)
	}()
	// Whatever has gathered while one update was being saved makes up the next.
	for first := range p.queue {
		batch := [][]client.Change{first}
		for len(batch) < maxBatch && len(p.queue) > 0 {
			batch = append(batch, <-p.queue)
		}
		if p.ctx.Err() == nil {
			if err := p.save(batch); err != nil {
				p.fail(err)
			}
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

func (p *putter) save(batch [][]client.Change) error {
	var changes []client.Change
	for _, entry := range batch {
		changes = append(changes, entry...)
	}
	_, err := p.client.Apply(p.ctx, changes...)
	p.observer.Advanced(0)
	if half := len(batch) / 2; half > 0 && (errors.Is(err, client.ErrCrossZone) || errors.Is(err, client.ErrTooLarge)) {
		if err := p.save(batch[:half]); err != nil {
			return err
		}
		return p.save(batch[half:])
	}
	return err
}

// enqueue adds a change that creates an entry, in place of old if there is one. Any
// other names of old keep what they have: the local files need not be one file.
func (p *putter) enqueue(name string, info fs.FileInfo, old *client.Info, change client.Change) {
	p.mu.Lock()
	p.stale[path.Dir(name)] = true
	p.mu.Unlock()
	if old != nil && (old.Mode.Type() != info.Mode().Type() || old.IsLinked() || IsSpecial(old)) {
		p.queue <- []client.Change{client.Unlink(name), change} // refused if old is a directory
		return
	}
	p.queue <- []client.Change{change}
}

// keep brings the attributes of an entry that is otherwise the same up to date.
func (p *putter) keep(name string, info fs.FileInfo, old *client.Info) {
	if old.Mode&modeBits == info.Mode()&modeBits && old.ModTime.Equal(info.ModTime()) {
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
	p.queue <- []client.Change{client.SetAttr(name, AttrOf(info))}
}

func (p *putter) putDir(local, name string, info fs.FileInfo, old *client.Info) error {
	entries, err := os.ReadDir(local)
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
		p.enqueue(name, info, old, client.EnsureDir(name, AttrOf(info)))
	}
	for _, e := range entries {
		p.do(func() error {
			return p.putEntry(filepath.Join(local, e.Name()), path.Join(name, e.Name()), present[e.Name()])
		})
	}
	return nil
}

func (p *putter) putEntry(local, name string, old *client.Info) error {
	info, err := os.Lstat(local)
	if err != nil {
		return err
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		p.directory(func() error { return p.putDir(local, name, info, old) })
	case 0:
		p.file(info.Size(), func() error { return p.putFile(local, name, info, old) })
	case fs.ModeSymlink:
		target, err := os.Readlink(local)
		if err != nil {
			return err
		}
		observer, ok := p.observer.(SavedLinkObserver)
		if ok && !strings.HasPrefix(info.Name(), partialPrefix) { // a get may not have reported that one yet
			observer.SavingLink(local, target, info)
		}
		if old != nil && old.Target == target {
			p.keep(name, info, old)
		} else {
			p.enqueue(name, info, old, client.Symlink(name, target, AttrOf(info)))
		}
	default:
		p.observer.Skipped(fmt.Errorf("%s is not a file, a directory or a symlink", local))
	}
	return nil
}

func (p *putter) putFile(local, name string, info fs.FileInfo, old *client.Info) error {
	f, err := os.Open(local)
	if err != nil {
		return err
	}
	defer f.Close()
	if same, err := p.unchanged(f, info, old); err != nil {
		return err
	} else if same {
		p.keep(name, info, old)
		return nil
	}
	content, err := Upload(p.ctx, p.client, name, f, p.observer)
	if err == nil {
		p.enqueue(name, info, old, client.Write(name, content, AttrOf(info)))
	}
	return err
}

// unchanged reports whether old holds f's bytes, which it always reads. No time is
// proof: reproducible builds give every output the same mtime, and old may have been
// saved from another folder or by somebody else.
func (p *putter) unchanged(f *os.File, info fs.FileInfo, old *client.Info) (bool, error) {
	if old == nil || !old.Mode.IsRegular() || IsSpecial(old) || old.Size != info.Size() {
		return false, nil
	}
	saved := p.client.OpenInfo(*old)
	same, err := saved.Matches(p.ctx, io.TeeReader(io.NewSectionReader(f, 0, old.Size), meter{p.observer}))
	if same { // saving it again mends a file whose blocks are lost
		same, err = saved.Stored(p.ctx)
	}
	if !same {
		p.observer.Found(old.Size) // it is read once more
	}
	return same, err
}
