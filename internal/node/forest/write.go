package forest

import (
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/tree"
)

// A writer turns nodes into records. Several may work at once, on separate tries.
type writer struct {
	arena    *arena
	chunks   chunks
	branches []ref // blocks taken ahead, so that writers seldom meet
	pack     []byte
}

const branchesAhead = 32

var writers = sync.Pool{New: func() any { return new(writer) }}

func (a *arena) newWriter() *writer {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := writers.Get().(*writer)
	w.arena, w.chunks = a, a.chunks
	return w
}

func (w *writer) close() {
	w.arena.mu.Lock()
	defer w.arena.mu.Unlock()
	for _, r := range w.branches {
		w.arena.release(r)
	}
	*w = writer{branches: w.branches[:0], pack: w.pack}
	writers.Put(w)
}

func (w *writer) allocate(form, length int) ref {
	w.arena.mu.Lock()
	defer w.arena.mu.Unlock()
	r := w.arena.allocate(form, length)
	for form == formBranch && len(w.branches) < branchesAhead {
		w.branches = append(w.branches, w.arena.allocate(form, length))
	}
	w.chunks = w.arena.chunks
	return r
}

// A job is a trie to store, and the link that is to lead to it.
type job struct {
	node *tree.Node
	link []byte
}

// store writes what is new in a trie. It takes the refs of the old parts that
// stay, so that sweep finds only the others.
func (w *writer) store(j job) {
	for _, next := range w.place(j) {
		if next.link != nil {
			w.store(next)
		}
	}
	*linkHash(j.link) = j.node.Hash()
}

// place does a job but for the link's hash, and for the jobs that it returns.
func (w *writer) place(j job) (below [2]job) {
	var r ref
	switch n := j.node; {
	case n == nil:
	case n.Ref() != 0:
		r = ref(n.TakeRef())
	case count(n, packLeaves) <= packLeaves:
		w.pack = w.appendLeaves(w.pack[:0], n)
		r = w.allocate(count(n, packLeaves), len(w.pack))
		copy(w.chunks.record(r), w.pack)
	case n.IsLeaf():
		value := new(tree.Walk).Value(n)
		r = w.allocate(formDir, dirValue+len(value))
		record := w.chunks.record(r)
		*linkHash(record[linkBytes:]), *(*[tagBytes]byte)(record[dirTag:]) = n.ValueHash(), n.Tag()
		copy(record[dirValue:], value)
		below[0] = job{n.Children(), record}
	default:
		if last := len(w.branches) - 1; last >= 0 {
			r, w.branches = w.branches[last], w.branches[:last]
		} else {
			r = w.allocate(formBranch, 2*linkBytes)
		}
		record := w.chunks.record(r)
		below = [2]job{{n.Sides()[0], record}, {n.Sides()[1], record[linkBytes:]}}
	}
	putRef(j.link, r)
	return below
}

// count returns the number of leaves in n if they are plain, and no more than
// most. Otherwise it returns more than most.
func count(n *tree.Node, most int) int {
	switch {
	case n == nil:
		return 0
	case n.Ref() != 0:
		return ref(n.Ref()).form()
	case n.IsStub():
		panic("forest: a trie is in two places")
	case n.IsLeaf() && n.IsDir():
		return formDir
	case n.IsLeaf():
		return 1
	}
	left := count(n.Sides()[0], most)
	if left > most {
		return left
	}
	return left + count(n.Sides()[1], most-left)
}

func (w *writer) appendLeaves(pack []byte, n *tree.Node) []byte {
	switch {
	case n == nil:
		return pack
	case n.Ref() != 0:
		return append(pack, w.chunks.record(ref(n.Ref()))...)
	case n.IsLeaf():
		return appendLeaf(pack, n.Tag(), new(tree.Walk).Value(n))
	}
	return w.appendLeaves(w.appendLeaves(pack, n.Sides()[0]), n.Sides()[1])
}

const jobsPerCore = 8

// storeOn goes down, level by level, until there are jobs enough to share out.
// When those are done it hashes the levels above them.
func (a *arena) storeOn(cores int, jobs ...job) {
	w := a.newWriter()
	defer w.close()
	top := 0
	for ; cores > 1 && top < len(jobs) && len(jobs)-top < jobsPerCore*cores; top++ {
		for _, next := range w.place(jobs[top]) {
			switch {
			case next.link == nil:
			case next.node == nil || next.node.Ref() != 0:
				w.store(next)
			default:
				jobs = append(jobs, next)
			}
		}
	}
	var (
		shared  = jobs[top:]
		taken   atomic.Int64
		helpers sync.WaitGroup
	)
	work := func(w *writer) {
		for i := taken.Add(1); i <= int64(len(shared)); i = taken.Add(1) {
			w.store(shared[i-1])
		}
	}
	for range min(cores, len(shared)) - 1 {
		helpers.Go(func() {
			w := a.newWriter()
			defer w.close()
			work(w)
		})
	}
	work(w)
	helpers.Wait()
	for _, j := range slices.Backward(jobs[:top]) {
		*linkHash(j.link) = j.node.Hash()
	}
}
