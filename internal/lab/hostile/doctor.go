package hostile

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// These edit a tree behind the back of apply. They work on witnesses too, where
// they take what is left out to be empty.

func dirAt(files *merkle.Node, path format.Path) *merkle.Node {
	if len(path) == 0 {
		return files
	}
	if leaf := leafAt(files, path); leaf != nil {
		return leaf.Children()
	}
	return nil
}

func leafAt(files *merkle.Node, path format.Path) *merkle.Node {
	if len(path) == 0 {
		return nil
	}
	var w merkle.Walk
	dir, name := dirAt(files, path[:len(path)-1]), path[len(path)-1]
	return cmp.Or(w.Get(dir, name.File()), w.Get(dir, name))
}

func firstLeaf(dir *merkle.Node) (first *merkle.Node) {
	new(merkle.Walk).Range(dir, nil, func(leaf *merkle.Node, _ []byte) bool {
		first = leaf
		return false
	})
	return first
}

// withLeaf returns files with leaf at path, or with nothing there if it is nil.
// A path whose parent is missing changes nothing.
func withLeaf(files *merkle.Node, path format.Path, leaf *merkle.Node) *merkle.Node {
	if len(path) == 0 {
		return files
	}
	var w merkle.Walk
	name := path[0].Name()
	if len(path) > 1 {
		parent := w.Get(files, name)
		if parent == nil || !parent.IsDir() {
			return files
		}
		return w.Set(files, name, w.WithChildren(parent, withLeaf(parent.Children(), path[1:], leaf)))
	}
	if files = w.Set(w.Set(files, name, nil), name.File(), nil); leaf == nil {
		return files
	}
	return w.Set(files, leaf.Tag(), leaf)
}

// altered returns an entry with another mode and, if it is a file, no contents.
func altered(leaf *merkle.Node) *merkle.Node {
	var e format.Entry
	_ = codec.Decode(new(merkle.Walk).Value(leaf), &e) // a blank entry is altered too
	e.Mode, e.Content = e.Mode^0o111, format.Content{}
	if leaf.IsDir() {
		return merkle.Dir(leaf.Tag(), codec.Encode(&e), leaf.Children())
	}
	return merkle.Leaf(leaf.Tag(), codec.Encode(&e))
}
