package codec

import "math"

// A value that passes through Decode or Encode moves to the heap, since they call it through an interface.
// The few layouts that every update codes several times call their Code methods themselves, with these coders.

// Reader returns a coder that reads data. Finish gives the outcome.
func Reader(data []byte) Coder { return Coder{buf: data, reading: true, memory: math.MaxInt} }

// Finish returns the error of a coder that should have read all of its data.
func (c *Coder) Finish() error {
	if len(c.buf) > 0 {
		c.Fail("trailing bytes")
	}
	return c.err
}

// Writer returns a coder that appends to buf.
func Writer(buf []byte) Coder { return Coder{buf: buf} }

// Written returns the buffer of such a coder.
func (c *Coder) Written() []byte { return c.buf }
