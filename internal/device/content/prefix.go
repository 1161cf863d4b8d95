package content

import (
	"bytes"
	"context"
	"io"
)

// HasPrefix reports whether r's file begins with all the bytes of old's. It
// fetches only the leaves that the two do not share, so for a file that was
// appended to it fetches about one of each.
func (r *Reader) HasPrefix(ctx context.Context, old *Reader) (bool, error) {
	if old.root.Size > r.root.Size {
		return false, nil
	}
	for _, reader := range []*Reader{r, old} {
		if err := reader.root.check(); err != nil {
			return false, err
		}
	}
	for at := uint64(0); at < old.root.Size; {
		if err := ctx.Err(); err != nil {
			return false, err // With shared blocks, nothing else here may ever wait.
		}
		was, err := old.locate(ctx, at)
		if err != nil {
			return false, err
		}
		same, err := r.repeats(ctx, old, was)
		if !same {
			return false, err
		}
		at = was.end()
	}
	return true, nil
}

// repeats reports whether r has the bytes of one of old's leaves, at the same place.
func (r *Reader) repeats(ctx context.Context, old *Reader, leaf placedRef) (bool, error) {
	now, err := r.locate(ctx, leaf.start)
	if err != nil || now == leaf {
		return err == nil, err
	}
	var texts [2][]byte
	for i, reader := range []*Reader{r, old} {
		texts[i] = make([]byte, leaf.Size)
		if _, err := reader.ReadAt(ctx, texts[i], leaf.start); err != nil && err != io.EOF {
			return false, err
		}
	}
	return bytes.Equal(texts[0], texts[1]), nil
}
