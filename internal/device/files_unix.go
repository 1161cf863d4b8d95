//go:build unix

package device

// letGo comes before the journal's file is replaced, which needs nothing here.
func (j *journal) letGo() {}
