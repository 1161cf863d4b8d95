// Package abuse is what a hostile user or a stranger can send to honest nodes.
// Tests, fuzzers and the campaign use it to show that everybody else keeps working.
package abuse

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Shape is a part of the tree that is made to be costly, and an update that
// makes the most of it. Writers choose their own tags, and two tags that differ
// only in the last bit make a trie 128 branches deep.
type Shape struct {
	Setup  [][]format.Change // updates, each of which must succeed
	Strike []format.Change
}

func below(dir format.Path, names ...format.Tag) format.Path { return slices.Concat(dir, names) }

func twin(t format.Tag, last byte) format.Tag {
	t[len(t)-1] |= last
	return t
}

func mkdir(path format.Path) format.Change { return format.Change{Action: format.MakeDir, Path: path} }

// DeepTries fills dir with deep tries, and looks for 4,096 absent names in them.
// Each is sought in two places, which takes a witness of over two million nodes.
func DeepTries(dir format.Path) Shape {
	var setup, strike []format.Change
	for j := range 512 {
		sub := format.Tag{byte(j >> 2), byte(j << 6)}
		setup = append(setup, mkdir(below(dir, sub)), mkdir(below(dir, twin(sub, 1))))
		for i := range 8 {
			name := format.Tag{byte(i << 4)}
			setup = append(setup,
				format.Change{Action: format.WriteFile, Path: below(dir, sub, twin(name, 2))},
				format.Change{Action: format.WriteFile, Path: below(dir, sub, twin(name, 3))},
				mkdir(below(dir, sub, twin(name, 4))),
				mkdir(below(dir, sub, twin(name, 5))))
			strike = append(strike, format.Change{Action: format.Check, If: format.IfAbsent, Path: below(dir, sub, name)})
		}
	}
	return Shape{slices.Collect(slices.Chunk(setup, 512)), strike}
}

// LongPath makes the longest path that there can be below dir, with a deep trie at
// every level, and rewrites the entry at its end 400 times.
func LongPath(dir format.Path) Shape {
	var s Shape
	for len(dir) < format.MaxDepth-1 {
		s.Setup = append(s.Setup, []format.Change{mkdir(below(dir, format.Tag{})), mkdir(below(dir, twin(format.Tag{}, 1)))})
		dir = below(dir, format.Tag{})
	}
	s.Strike = slices.Repeat([]format.Change{{Action: format.SetAttr, Path: dir}}, 400)
	return s
}

// Nesting renames directories into each other, to go 2,048 levels deeper with short paths.
func Nesting(dir format.Path) Shape {
	x, y := format.Tag{1}, format.Tag{2}
	round := []format.Change{
		mkdir(below(dir, y)),
		{Action: format.Rename, Path: below(dir, x), To: below(dir, y, x)},
		mkdir(below(dir, x)),
		{Action: format.Rename, Path: below(dir, y), To: below(dir, x, y)},
	}
	return Shape{[][]format.Change{{mkdir(below(dir, x))}}, slices.Repeat(round, format.MaxChanges/len(round))}
}

// LargeEntries fills dir with the largest entries, and reads 3,000 of them.
func LargeEntries(dir format.Path) Shape {
	var setup, strike []format.Change
	for i := range 3000 {
		c := format.Change{Action: format.WriteFile, Path: below(dir, format.Tag{byte(i >> 5), byte(i << 3)})}
		c.Attr.Xattrs = make([]byte, format.MaxXattrs)
		c.Content.Secret = make([]byte, format.MaxSecret)
		setup = append(setup, c)
		strike = append(strike, format.Change{Action: format.Check, Path: c.Path})
	}
	return Shape{slices.Collect(slices.Chunk(setup, 500)), strike}
}
