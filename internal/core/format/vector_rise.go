package format

// DeltaFrom returns what leads to v from a vector that it covers.
func (v Vector) DeltaFrom(old Vector) VectorDelta {
	var w risingWriter
	for s, n := range v.Since(old) {
		w.next(uint64(s))
		w.gamma(uint64(n - old.At(s)))
	}
	return w.bytes()
}
