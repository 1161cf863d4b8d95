package apply

// ownerCounts say how many devices each size is pinned for. Every ticket adds to one and later takes from it, and nearly
// all are recent. So they lie in pages of neighbours, which stay in the processor's cache. The zero value has none.
type ownerCounts struct {
	pages map[uint64]*countsPage // by their first sizes
	last  *countsPage            // that was looked for, if it is still there
}

const sizesPerPage = 64

type countsPage struct {
	first  uint64
	total  int
	counts [sizesPerPage]int32
}

// page returns nil if none of a size's neighbours has an owner.
func (c *ownerCounts) page(size uint64) *countsPage {
	if first := size - size%sizesPerPage; c.last == nil || c.last.first != first {
		c.last = c.pages[first]
	}
	return c.last
}

func (c *ownerCounts) of(size uint64) int {
	if p := c.page(size); p != nil {
		return int(p.counts[size%sizesPerPage])
	}
	return 0
}

// add returns the new count.
func (c *ownerCounts) add(size uint64, more int) int {
	p := c.page(size)
	if p == nil {
		if c.pages == nil {
			c.pages = map[uint64]*countsPage{}
		}
		p = &countsPage{first: size - size%sizesPerPage}
		c.pages[p.first] = p
	}
	p.counts[size%sizesPerPage] += int32(more)
	if p.total += more; p.total == 0 {
		delete(c.pages, p.first)
		c.last = nil
	}
	return int(p.counts[size%sizesPerPage])
}
