package resave

import (
	"context"
	"path"
)

// isDetached reports whether a change that was left had taken a path from its file.
func (r *resaver) isDetached(name string) bool {
	if _, changed := r.links[name]; changed {
		return r.detached[name]
	}
	for at := name; at != "/"; at = path.Dir(at) {
		if r.detached[at] {
			return true
		}
	}
	return false
}

// wasLinkTo reports whether a path is sure to have been one of several names of a file on the history that was cut off.
func (r *resaver) wasLinkTo(ctx context.Context, name string, id uint64) (bool, error) {
	if r.isMixed {
		return false, nil
	}
	if known, changed := r.links[name]; changed {
		return known == id, nil
	}
	info, err := r.proved.entry(ctx, r.origin(name))
	return info != nil && info.IsLinked() && info.ID == id, err
}

// isLastName reports whether o, which stands for a path, is the only name of something that
// has been saved again, and that other names may have kept on the history that was cut off.
func (r *resaver) isLastName(ctx context.Context, name string, x *CutOff, o *occupant) (bool, error) {
	if _, isOwn := r.own[o.info.Version]; !isOwn || o.info.IsDir() || o.info.IsLinked() {
		return false, nil
	}
	link, err := r.linkOf(ctx, name)
	return link != 0 || r.followsOthers(x), err
}

// followsOthers reports whether another device may have changed names or saved a large file before x, on the history that was cut off.
func (r *resaver) followsOthers(x *CutOff) bool {
	return x.position == (position{}) || x.othersRenamed > r.sharedWith(x)
}

// mayHaveMissed reports whether a write may have left o as it was, under another name,
// because somebody else had changed names. Now it would replace o under all that it has.
func (r *resaver) mayHaveMissed(x *CutOff, o *occupant) bool {
	if o == nil || o.rank != superseded || o.info.IsDir() || x.To != "" {
		return false
	}
	own, isOwn := r.own[o.info.Version]
	if !o.info.Mode.IsRegular() { // any write of a file takes the name from a symlink
		return o.info.IsLinked() && x.Op == "symlink" || isOwn && r.followsOthers(x)
	}
	if own.isWrite && own.generation == x.generation && own.size > x.othersRenamed {
		return false // both writes reached the same names
	}
	return r.followsOthers(x) && (isOwn || o.info.IsLinked())
}

// linkOf returns the ID of a path's file if that may have had other names on the history that was cut off, or else 0.
func (r *resaver) linkOf(ctx context.Context, name string) (uint64, error) {
	if r.isMixed {
		return unknownFile, nil
	}
	if known, changed := r.links[name]; changed {
		return known, nil
	}
	info, err := r.proved.entry(ctx, r.origin(name))
	if err != nil {
		return 0, err
	}
	if info != nil && info.IsLinked() {
		return info.ID, nil
	}
	info, err = r.oldest.entry(ctx, r.origin(name))
	if err != nil || info != nil && info.IsLinked() { // it was a link before an earlier recovery
		return unknownFile, err
	}
	info, err = r.chosen.entry(ctx, r.origin(name))
	if info == nil && err == nil { // the servers may not show it at the chosen head
		if now, err := r.tree.Stat(ctx, name); err == nil {
			info = &now
		}
	}
	if info != nil && info.IsLinked() || r.chosen.expired {
		return unknownFile, err
	}
	return 0, err
}
