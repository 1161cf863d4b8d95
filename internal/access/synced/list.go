package synced

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// The saved side is listed only where it has changed. The agreed State of a saved directory has the Flag if its Sum
// is a hash under which the directory held just what is agreed below it. While the hash stays, the agreement is the listing.
// The Flag of a saved file says that it must be unlinked to be replaced.

// A savedSide is what the servers have said in one round.
type savedSide struct {
	tree  *client.Subtree // nil in a dry run for a directory that is not there
	infos sync.Map        // of *client.Info, by the *plan.Entry that was listed
}

// ask takes the one round trip of a run that has nothing to do.
func (s *savedSide) ask(ctx context.Context, source transfer.Source, top string) (err error) {
	if s.tree, err = source.Subtree(ctx, top); err == nil && !s.tree.Top().IsDir() {
		return &fs.PathError{Op: "sync", Path: top, Err: client.ErrNotDir}
	}
	return err
}

func (s *savedSide) info(e *plan.Entry) *client.Info {
	info, _ := s.infos.Load(e)
	return info.(*client.Info)
}

func savedState(info *client.Info) plan.State {
	if info.IsDir() {
		return plan.State{Kind: plan.Dir, Sum: info.Tree}
	}
	state := plan.State{Kind: plan.File, Mode: info.Mode.Perm(), Sum: info.Tree}
	if info.Mode.Type() == fs.ModeSymlink {
		state = linkState(info.Target)
	}
	_, wasSpecial := info.Xattrs[client.SpecialXattr]
	state.Mark = plan.Mark{ID: info.Version, Size: info.Size, Flag: info.IsLinked() || wasSpecial}
	return state
}

// list puts the saved side into the tree, and settles the updates that were in doubt.
func (r *run) list(ctx context.Context) error {
	top := r.record.top
	r.saved.infos.Clear()
	clearSide(top, plan.Saved)
	if r.saved.tree == nil {
		return nil
	}
	if err := r.checkSameTop(r.saved.tree.Top()); err != nil {
		return err
	}
	top.Now[plan.Saved] = savedState(new(r.saved.tree.Top()))
	if !r.recall(ctx, top, "") {
		if err := r.holdStill(ctx); err != nil {
			return err
		}
		info := r.saved.tree.Top()
		top.Now[plan.Saved] = savedState(&info)
		if err := r.listDir(ctx, top, "", &info); err != nil {
			return err
		}
		r.walk.Wait()
	}
	if ctx.Err() != nil {
		return errEnded
	}
	plan.Settle(top)
	return nil
}

// holdStill has all listings come from one moment, so that each is the one that its hash covers.
// If the top's hash is the one of the last run, the home usually has them all.
func (r *run) holdStill(ctx context.Context) error {
	if r.saved.tree.Top().Tree == r.record.top.Agreed[plan.Saved].Sum {
		return nil
	}
	view, err := r.client.ViewOf(ctx, r.top)
	if err != nil {
		return err
	}
	if err := r.saved.ask(ctx, view, r.top); err != nil {
		return err
	}
	return r.checkSameTop(r.saved.tree.Top())
}

// recall takes a directory's entries from the agreement, if its hash is the agreed one.
func (r *run) recall(ctx context.Context, dir *plan.Entry, prefix string) bool {
	agreed := &dir.Agreed[plan.Saved]
	if agreed.Kind != plan.Dir || !agreed.Mark.Flag || agreed.Sum != dir.Now[plan.Saved].Sum {
		return false
	}
	if r.mustList(ctx, prefix) {
		return false
	}
	for _, e := range dir.Children {
		now := &e.Now[plan.Saved]
		if *now = e.Agreed[plan.Saved]; now.Kind == plan.Dir {
			now.Mark.Flag = false
		}
		switch {
		case now.Kind == plan.None:
		case len(r.Exclude) > 0 && r.Exclude.Match(prefix+e.Name, now.Kind == plan.Dir):
			*now = plan.State{Kind: plan.Excluded}
		case now.Kind == plan.Dir && !r.recall(ctx, e, prefix+e.Name+"/"):
			clearSide(dir, plan.Saved)
			return false
		}
	}
	return true
}

// mustList reports whether a directory's hash says too little. Colluding users can forge those above a protected one.
// It also learns whether the directory is private, which changes no hash while it is empty.
func (r *run) mustList(ctx context.Context, prefix string) bool {
	dir := r.remote(prefix)
	chain, err := r.client.ChainOf(ctx, inside(dir))
	return chain != 0 || err != nil || r.notePrivate(ctx, dir) != nil
}

func (r *run) listDir(ctx context.Context, dir *plan.Entry, prefix string, info *client.Info) error {
	name := r.remote(prefix)
	listing, err := r.saved.tree.List(ctx, name, info)
	r.Observer.Advanced(0)
	if err != nil && !errors.Is(err, client.ErrUnprotected) {
		return err
	}
	if err := r.notePrivate(ctx, name); err != nil {
		return err
	}
	if err == nil && listing.Unnamed > 0 {
		err = fmt.Errorf("%s has %d entries whose names this device cannot read, so nothing is deleted there", name, listing.Unnamed)
	}
	if r.leaveOut(prefix+".", err); err != nil {
		dir.HoldsMore[plan.Saved] = true
		for _, e := range dir.Children {
			if e.Agreed[plan.Saved].Kind != plan.None {
				e.Now[plan.Saved].Kind = plan.Unknown // unless it is listed
			}
		}
	}
	isLater := func(child *client.Info) bool { return child.Epoch != info.Epoch }
	if slices.ContainsFunc(listing.Entries, isLater) || len(listing.Entries) == 0 && info.Tree != [32]byte{} {
		dir.Now[plan.Saved].Mark.Flag = true // The home lacked the listing, so it may not be the one that the hash covers.
	}
	var names []string
	var infos []*client.Info
	for i, child := range listing.Entries {
		isRepeated := i > 0 && listing.Entries[i-1].Name == child.Name
		if err := transfer.CheckName(name, child.Name); err != nil || isRepeated || isReserved(child.Name) {
			if !r.Exclude.Match(prefix+child.Name, child.IsDir()) {
				r.leaveOut(prefix+"\x00"+child.Name, err) // It may look like another entry's path.
			}
			dir.HoldsMore[plan.Saved] = true
			continue
		}
		names, infos = append(names, child.Name), append(infos, child)
	}
	for i, e := range dir.Ensure(names...) {
		r.listOne(ctx, e, prefix+e.Name, infos[i])
	}
	return nil
}

func (r *run) listOne(ctx context.Context, e *plan.Entry, name string, info *client.Info) {
	now := &e.Now[plan.Saved]
	switch {
	case r.Exclude.Match(name, info.IsDir()):
		*now = plan.State{Kind: plan.Excluded}
		if info.IsDir() {
			r.notePrivate(ctx, r.remote(name)) // It may be excluded because this device may not look there.
		}
		return
	case transfer.IsSpecial(info):
		*now = plan.State{Kind: plan.Unknown}
		r.passOver(name, transfer.NotPlain(r.remote(name)))
		return
	}
	*now = savedState(info)
	r.saved.infos.Store(e, info)
	if !info.IsDir() || r.recall(ctx, e, name+"/") {
		return
	}
	r.walk.Directory(func() error {
		if err := r.listDir(ctx, e, name+"/", info); err != nil {
			*now = plan.State{Kind: plan.Unknown}
			r.leaveOut(name, err)
		}
		return nil
	})
}

// noteTrees sets or clears the Flag of each agreed directory, and reports whether it is set for this one.
func (r *run) noteTrees(dir *plan.Entry) bool {
	isWhole := dir.Now[plan.Saved].Kind == plan.Dir && !dir.HoldsMore[plan.Saved] && !dir.Now[plan.Saved].Mark.Flag
	for _, e := range dir.Children {
		if e.Agreed[plan.Saved].Kind == plan.Dir {
			isWhole = r.noteTrees(e) && isWhole
		} else {
			isWhole = isWhole && e.Now[plan.Saved] == e.Agreed[plan.Saved] && e.Sent == nil
		}
	}
	agreed := plan.State{Kind: plan.Dir, Sum: dir.Now[plan.Saved].Sum, Mark: plan.Mark{Flag: isWhole}}
	if dir.Agreed[plan.Saved] != agreed {
		dir.Agreed[plan.Saved] = agreed
		r.record.isDirty = true
	}
	return isWhole
}
