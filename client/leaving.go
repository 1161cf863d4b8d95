package client

import (
	"iter"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/task"
)

// MaxDepth is how many names a path can have.
const MaxDepth = format.MaxDepth

// LeftPrivate returns one of some private directories that has the path from inside it and to outside, or "".
// Whatever is copied from the one to the other could then reach new readers.
func LeftPrivate(private iter.Seq[string], from, to string) string {
	return task.Leaves(private, from, to)
}
