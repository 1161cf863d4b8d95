package cli

import (
	"errors"
	"hash/maphash"
	"io"
)

var errOutputChanged = errors.New("the process that held this home has ended, and what this command has printed has changed since: run it again")

// A repeatedOutput lets a command that only prints start again in another process. What was printed is made once more,
// and is compared instead. So the whole is what the last run would have printed alone.
type repeatedOutput struct {
	out     io.Writer
	printed int64
	sum     maphash.Hash // of what was printed

	toRepeat int64
	repeated maphash.Hash
}

// rewind comes before each run but the first.
func (r *repeatedOutput) rewind() {
	r.toRepeat = r.printed
	r.repeated.SetSeed(r.sum.Seed())
}

func (r *repeatedOutput) Write(p []byte) (int, error) {
	known := int(min(int64(len(p)), r.toRepeat))
	if known > 0 {
		r.repeated.Write(p[:known])
		if r.toRepeat == int64(known) && r.repeated.Sum64() != r.sum.Sum64() {
			return 0, errOutputChanged
		}
		r.toRepeat -= int64(known)
	}
	if known == len(p) {
		return known, nil
	}
	n, err := r.out.Write(p[known:])
	r.sum.Write(p[known : known+n])
	r.printed += int64(n)
	return known + n, err
}

// end fails if the last run has printed less than the earlier ones.
func (r *repeatedOutput) end() error {
	if r.toRepeat > 0 {
		return errOutputChanged
	}
	return nil
}
