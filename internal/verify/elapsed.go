package verify

// Elapsed reports whether a whole term is known to have passed since the history
// had a size: on the word of enough users, or by this device's own clock.
func (p *Progress) Elapsed(size uint64) bool { return size <= max(p.Head.Header.Ripe, p.Aged) }

// Forced returns 0 if operations may finish at the accepted head. Otherwise a hold
// was broken there on one user's word, and its holder may still be relying on it.
// Nothing may then finish until the size that is returned has Elapsed.
func (p *Progress) Forced() uint64 {
	if forced := p.Head.Header.Forced; !p.Elapsed(forced) {
		return forced
	}
	return 0
}
