package purge

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// A stateWalker lists whole states, and reads no directory twice, even after a walk has failed.
// So a walk whose state expires under it gets further with each later one.
type stateWalker struct {
	client Client
	// known has, by a directory's Tree, its subdirectories and the entries that mattered. It is empty once nothing below does.
	known map[format.Hash][]state.Child
}

func newStateWalker(c Client) *stateWalker {
	return &stateWalker{c, map[format.Hash][]state.Child{{}: nil}}
}

// walk visits the files and symlinks of a state. visit reports whether the entry matters. Of a directory
// that an earlier walk has listed, it gets only those again, without their names, keys and extended attributes.
func (w *stateWalker) walk(ctx context.Context, epoch uint64, visit func(dir format.Path, child *state.Child) (matters bool)) error {
	t := w.client.ViewAt(epoch).NewWalk(true)
	var enter func(dir format.Path, tree format.Hash) (mayMatter bool)
	take := func(dir format.Path, child *state.Child) bool {
		if child.Entry.Kind == format.Dir {
			return enter(append(slices.Clip(dir), child.Tag), child.Tree)
		}
		return visit(dir, child)
	}
	enter = func(dir format.Path, tree format.Hash) bool {
		children, isKnown := w.known[tree]
		if !isKnown {
			t.Enter(dir)
			return true
		}
		w.known[tree] = slices.DeleteFunc(children, func(child state.Child) bool { return !take(dir, &child) })
		return len(w.known[tree]) > 0
	}
	begun := map[string][]state.Child{}
	t.Visit = func(dir format.Path, child *state.Child) bool {
		if take(dir, child) {
			bare, key := *child, tagwalk.Key(dir)
			bare.Entry.Name, bare.Entry.Xattrs, bare.Entry.Content.Secret = nil, nil, nil
			begun[key] = append(begun[key], bare)
		}
		return false
	}
	t.Listed = func(dir format.Path, tree format.Hash) {
		key := tagwalk.Key(dir)
		w.known[tree] = begun[key]
		delete(begun, key)
		w.client.NoteVerified()
	}
	return t.Run(ctx, nil)
}
