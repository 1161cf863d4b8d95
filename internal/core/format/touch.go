package format

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
)

const (
	// MaxTouchList is the most bytes that a TouchList takes.
	MaxTouchList = 1024
	// maxTouchDepth is how many names of a path a Touch has at most.
	maxTouchDepth = 16
	// touchWidth is how many bytes of a tag stand for it, from the second on. The first has the bit that marks a file.
	touchWidth = 2
)

// A Touch is a path that has changed, in short. It stands for many other paths too, and for all that is below them.
type Touch string

// TouchOf shortens a path.
func TouchOf(path Path) Touch {
	short := make([]byte, 0, maxTouchDepth*touchWidth)
	for i := range path[:min(len(path), maxTouchDepth)] {
		short = append(short, path[i][1:1+touchWidth]...)
	}
	return Touch(short)
}

// A TouchList has all that an epoch has changed in the tree. Each Touch follows a byte with its number of names.
// They are in rising order, and none is below another.
type TouchList string

// TouchesAll is the list with the root. It also stands for a change of the policy.
const TouchesAll TouchList = "\x00"

// NewTouchList returns the list of some touches, which it reorders. If they do not fit, all are cut to the greatest depth at which they do.
func NewTouchList(touches []Touch) TouchList {
	if len(touches) == 0 {
		return ""
	}
	slices.Sort(touches)
	var room [MaxTouchList + 1 + maxTouchDepth*touchWidth]byte
	for depth := maxTouchDepth; ; depth-- {
		if list := appendToDepth(room[:0], touches, depth); len(list) <= MaxTouchList {
			return TouchList(list)
		}
	}
}

// appendToDepth stops once the list is too long.
func appendToDepth(list []byte, sorted []Touch, depth int) []byte {
	var last Touch
	for i := 0; i < len(sorted) && len(list) <= MaxTouchList; i++ {
		if i > 0 && strings.HasPrefix(string(sorted[i]), string(last)) {
			continue
		}
		last = sorted[i][:min(len(sorted[i]), depth*touchWidth)]
		list = append(append(list, byte(len(last)/touchWidth)), last...)
	}
	return list
}

func (l *TouchList) Code(c *codec.Coder) { c.String((*string)(l), MaxTouchList) }

// Meets reports whether the list may have a path above, at or below this one. One that is cut short meets every path.
func (l TouchList) Meets(path Path) bool { return l.MeetsAny([]Query{{Path: path}}) }

// MeetsAny reports whether the epoch with this list may have changed the answer to one of some queries, or the policy.
// That holds only for those that need no late state: see state.Policy.NeedsLateState.
func (l TouchList) MeetsAny(queries []Query) bool {
	return !l.isWhole() || endOfLastMet([]byte(l), queries) > 0
}

func (l TouchList) isWhole() bool {
	end := 0
	for end < len(l) {
		end += 1 + int(l[end])*touchWidth
	}
	return end == len(l)
}

// endOfLastMet is given whole lists, one after another. It returns where the last Touch ends that meets one of some queries, or 0.
func endOfLastMet(lists []byte, queries []Query) (end int) {
	for i := range queries {
		end += queries[i].endOfLastMet(lists[end:])
	}
	return end
}

// Nearly every Touch parts from a query within namesInWord names. Those are compared at once, so that the scan does not branch.
const namesInWord = 8 / touchWidth

func (q *Query) endOfLastMet(lists []byte) (last int) {
	path, deepest := q.Path, q.deepest()
	var start, known uint64 // the path's first names, and the bits that they fill
	for i := range min(len(path), namesInWord) {
		start |= uint64(binary.LittleEndian.Uint16(path[i][1:])) << (8 * touchWidth * i)
		known = known<<(8*touchWidth) | math.MaxUint16
	}
	for end := 0; end < len(lists); {
		depth, names := int(lists[end]), lists[end+1:]
		end += 1 + depth*touchWidth
		if len(names) >= 8 && (binary.LittleEndian.Uint64(names)^start)&known&(1<<uint(8*touchWidth*depth)-1) != 0 {
			continue
		}
		if depth <= deepest && beginsWith(names, path[:min(depth, len(path))]) {
			last = end
		}
	}
	return last
}

func beginsWith(names []byte, path Path) bool {
	for i := range path {
		if names[i*touchWidth] != path[i][1] || names[i*touchWidth+1] != path[i][2] {
			return false
		}
	}
	return true
}

// deepest returns how many names a path can have at most, if a change there is to alter the answer.
// A directory's times and count of subdirectories change with the names in it.
func (q *Query) deepest() int {
	switch {
	case q.Kind == Ping:
		return 0
	case q.Shallow && q.Kind == Stat:
		return len(q.Path) + 1
	case q.Shallow && q.Kind == List:
		return len(q.Path) + 2
	}
	return MaxDepth
}
