//go:build linux

package mount

import (
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file finds covers in other mount namespaces, which are in no table that the mount may read.
// See journal/asking-the-kernel-for-a-containers-cover.md.

// probeTrust is how long the kernel may keep a probed name, should the probe fail to take it back.
const probeTrust = 10 * time.Millisecond

// A probe is the last that began. It is guarded by fileSystem.mu.
type probe struct {
	name    alias
	node    *node
	trusted bool
}

// coveredElsewhere returns the paths, at or below some nodes, on which another namespace has mounted something.
func (f *fileSystem) coveredElsewhere(suspects []*node) (paths []string) {
	for _, top := range suspects {
		f.mu.Lock()
		nodes := f.knownBelow(top)
		f.mu.Unlock()
		for _, n := range nodes {
			// What the kernel can forget has no cover.
			if n != top && f.conn.Prune([]uint64{n.id}) == nil && f.conn.DropAttributes(n.id) == syscall.ENOENT {
				continue
			}
			for name, at := range f.kernelPaths(n) {
				if f.isCoveredElsewhere(n, name, at) {
					paths = append(paths, at)
				}
			}
		}
	}
	return paths
}

// knownBelow returns top and what the kernel has below it, the deepest first. The caller holds mu.
func (f *fileSystem) knownBelow(top *node) []*node {
	nodes := []*node{top}
	if !top.info.IsDir() {
		return nodes
	}
	inside := map[*node][]*node{}
	for name, n := range f.kernelNames {
		inside[name.dir] = append(inside[name.dir], n)
	}
	for i := 0; i < len(nodes); i++ {
		nodes = append(nodes, inside[nodes[i]]...)
		delete(inside, nodes[i])
	}
	slices.Reverse(nodes)
	return nodes
}

// kernelPaths returns the path of each name that the kernel has for n. A directory has only the last that it was given.
func (f *fileSystem) kernelPaths(n *node) map[alias]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	paths := map[alias]string{}
	for _, name := range slices.Backward(n.knownAs) {
		at, dir := name.name, name.dir
		for len(dir.knownAs) > 0 && len(at) < syscall.PathMax {
			above := dir.knownAs[len(dir.knownAs)-1]
			at, dir = path.Join(above.name, at), above.dir
		}
		if dir.isRoot() {
			paths[name] = "/" + at
		}
		if n.info.IsDir() {
			break
		}
	}
	return paths
}

// isCoveredElsewhere asks the kernel. If that cannot say, its last answer for n stands.
func (f *fileSystem) isCoveredElsewhere(n *node, name alias, at string) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		covered, err := f.conn.Probe(at, func(trusted bool) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.probe = probe{name, n, trusted}
		})
		_ = f.conn.DropAttributes(name.dir.id) // It fails if the kernel has forgotten the directory.
		f.mu.Lock()
		defer f.mu.Unlock()
		if err == nil {
			n.wasCovered = covered
		}
	}()
	select {
	case <-done:
	case <-time.After(briefWait): // If the kernel lacks the name, the probe waits for the lookup that asks.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.wasCovered
}

// lookupForProbe answers with what the kernel has, so that nothing is detached.
func (f *fileSystem) lookupForProbe(h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	asked := alias{f.nodes[h.NodeId], name}
	n := f.kernelNames[asked]
	if n == nil {
		return fuse.EINTR
	}
	f.withholdSize(n)
	n.introduce(out)
	if f.probe.trusted && f.probe.name == asked && f.probe.node == n {
		out.SetEntryTimeout(probeTrust)
	}
	return fuse.OK
}

// getAttrForProbe answers as kernel.Conn.Probe demands.
func (f *fileSystem) getAttrForProbe(id uint64, out *fuse.AttrOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[id]
	if n == nil || n == f.probe.node || !n.info.IsDir() {
		return fuse.Status(syscall.ESTALE)
	}
	fillAttr(n, &out.Attr)
	if f.probe.trusted && f.probe.name.dir == n {
		out.SetTimeout(probeTrust)
	}
	return fuse.OK
}
