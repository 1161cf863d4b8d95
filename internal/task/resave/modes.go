package resave

import (
	"cmp"
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/plain"
)

// A write to a file leaves its mode and owners as they are. Made again, it may find no
// such file, and the new one must be no more open than the one that it had found.

// withInheritedAttr gives a write what x had left as it was. That counts only where the write makes a new entry.
func (r *resaver) withInheritedAttr(ctx context.Context, x *CutOff, h plain.Change) (plain.Change, error) {
	isKnown := h.Bare.Attr.Mode != plain.DefaultFileMode || h.Bare.Attr.UID != 0 || h.Bare.Attr.GID != 0
	if isKnown || x.Op != "write" || x.change.Bare.If == format.IfAbsent {
		return h, nil
	}
	was, err := r.rewritten(ctx, x)
	if was == nil || !was.Mode.IsRegular() {
		return h, err
	}
	return h.Rewriting(was), err
}

// rewritten returns what a write is likely to have found, or nil.
func (r *resaver) rewritten(ctx context.Context, x *CutOff) (*plain.Entry, error) {
	was, err := r.unrepeated(ctx, x.Path)
	if was != nil || err != nil || r.isDetached(x.Path) {
		return was, err
	}
	beside, err := r.occupantBeside(ctx, x.Path, x)
	if err != nil {
		return nil, err
	}
	if beside != nil {
		return &beside.info, nil
	}
	return r.inherited(ctx, x.Path, x)
}

// unrepeated returns what changes that were left had moved to a path, or given a mode there. It is nil if there were none.
func (r *resaver) unrepeated(ctx context.Context, name string) (*plain.Entry, error) {
	former := name
	mode, hasMode := r.leftModes[name]
	for _, left := range slices.Backward(r.failed) {
		if left.To != "" && isWithin(former, left.To) {
			former = left.Path + former[len(left.To):]
		}
		if !hasMode {
			mode, hasMode = r.leftModes[former]
		}
	}
	if former == name && !hasMode {
		return nil, nil
	}
	was, err := r.chosen.entry(ctx, r.origin(former))
	if !hasMode {
		return was, err
	}
	changed := *cmp.Or(was, new(plain.Entry))
	changed.Mode = changed.Mode.Type() | mode
	return &changed, err
}
