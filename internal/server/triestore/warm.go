package triestore

import "forkguard.dev/forkguard/internal/core/format"

// A probe is on its way down a path.
type probe struct {
	at    ref
	path  format.Path
	depth int
}

const probes = 16

// Warm reads the records along some paths of the newest version, and changes
// nothing. A walk misses the cache at one level after another; taking a step on
// each of many paths in turn lets the processor wait for them all at once. The
// result means nothing: it keeps the compiler from dropping the reads.
func (v *Version) Warm(root int, paths []format.Path) (touched byte) {
	if v.Roots[root] == nil || len(paths) < 2 {
		return 0
	}
	var room [probes]probe
	for going := room[:0]; len(going)+len(paths) > 0; {
		for ; len(going) < probes && len(paths) > 0; paths = paths[1:] {
			going = append(going, probe{at: ref(v.Roots[root].Ref()), path: paths[0]})
		}
		for i := range going {
			record := v.chunks.record(going[i].at)
			touched += record[0] + record[len(record)/2] + record[len(record)-1]
		}
		for i := len(going) - 1; i >= 0; i-- {
			if !going[i].step(v.chunks) {
				going[i], going = going[len(going)-1], going[:len(going)-1]
			}
		}
	}
	return touched
}

// step goes down one level, if there is one.
func (p *probe) step(c chunks) bool {
	if p.at.isPack() || len(p.path) == 0 {
		return false
	}
	link := c.record(p.at)
	if p.at.kind() == kindDir {
		p.path, p.depth = p.path[1:], 0
	} else {
		tag := p.path[0]
		if len(p.path) == 1 { // most likely
			tag = tag.File()
		}
		link = link[side(&tag, p.depth)*linkBytes:]
		p.depth++
	}
	p.at = linkRef(link)
	return p.at != 0
}
