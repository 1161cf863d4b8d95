package format

// Checked is a block, or a run of its segments, that has been held against the block's name. Only this file can make one.
// So whoever is handed one need not trust the code that fetched it, nor hash it again. The zero value holds nothing.
type Checked struct {
	name    Hash
	run     SegmentRun
	excerpt Excerpt // has no table if it is the whole block
}

// CheckBlock reports whether data is the block named h.
func CheckBlock(h Hash, data []byte) (Checked, bool) {
	if BlockHash(data) != h {
		return Checked{}, false
	}
	return Checked{name: h, excerpt: Excerpt{Data: data}}, true
}

// CheckExcerpt reports whether e is a run of the block named h or, with no table, all of that block.
func CheckExcerpt(h Hash, r SegmentRun, e Excerpt) (Checked, bool) {
	if len(e.Table) == 0 {
		return CheckBlock(h, e.Data)
	}
	if !e.Proves(h, r) {
		return Checked{}, false
	}
	return Checked{h, r, e}, true
}

// Block returns the block named h, or false if c is anything else.
func (c Checked) Block(h Hash) ([]byte, bool) {
	if c.name != h || len(c.excerpt.Table) > 0 || len(c.excerpt.Data) == 0 {
		return nil, false
	}
	return c.excerpt.Data, true
}

// Excerpt returns what CheckExcerpt accepts for a run of the block named h, or false if c is anything else.
func (c Checked) Excerpt(h Hash, r SegmentRun) (Excerpt, bool) {
	if c.name == h && c.run == r && len(c.excerpt.Table) > 0 {
		return c.excerpt, true
	}
	block, ok := c.Block(h)
	return Excerpt{Data: block}, ok
}
