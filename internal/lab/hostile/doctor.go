package hostile

import (
	"cmp"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/tree"
)

// These edit a tree behind the back of apply. They work on witnesses too, where
// they take what is left out to be empty.

func dirAt(files *tree.Node, path format.Path) *tree.Node {
	if len(path) == 0 {
		return files
	}
	if leaf := leafAt(files, path); leaf != nil {
		return leaf.Children()
	}
	return nil
}

func leafAt(files *tree.Node, path format.Path) *tree.Node {
	if len(path) == 0 {
		return nil
	}
	var w tree.Walk
	dir, name := dirAt(files, path[:len(path)-1]), path[len(path)-1]
	return cmp.Or(w.Get(dir, name.File()), w.Get(dir, name))
}

func firstLeaf(dir *tree.Node) (first *tree.Node) {
	new(tree.Walk).Range(dir, nil, func(leaf *tree.Node, _ []byte) bool {
		first = leaf
		return false
	})
	return first
}

// withLeaf returns files with leaf at path, or with nothing there if it is nil.
// A path whose parent is missing changes nothing.
func withLeaf(files *tree.Node, path format.Path, leaf *tree.Node) *tree.Node {
	if len(path) == 0 {
		return files
	}
	var w tree.Walk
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
func altered(leaf *tree.Node) *tree.Node {
	var e format.Entry
	_ = codec.Decode(new(tree.Walk).Value(leaf), &e) // a blank entry is altered too
	e.Mode, e.Content = e.Mode^0o111, format.Content{}
	if leaf.IsDir() {
		return tree.Dir(leaf.Tag(), codec.Encode(&e), leaf.Children())
	}
	return tree.Leaf(leaf.Tag(), codec.Encode(&e))
}
