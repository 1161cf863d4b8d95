package verify

// TermElapsed reports whether a whole term is known to have passed since the history
// had a size: on the word of enough users, or by this device's own clock.
func (p *Progress) TermElapsed(size uint64) bool {
	return size <= max(p.Head.Header.QuorumAged, p.Aged)
}

// AwaitedSize returns 0 if operations may finish at the accepted head. Otherwise a hold
// was broken there on one user's word, and its holder may still be relying on it.
// Nothing may then finish until the size that is returned has Elapsed.
func (p *Progress) AwaitedSize() uint64 {
	if forced := p.Head.Header.UnconfirmedAged; !p.TermElapsed(forced) {
		return forced
	}
	return 0
}
