package cold

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A Record is a key, which is not empty, and its value.
type Record struct{ Key, Value []byte }

// Records come in the order of their keys. An error is the last thing yielded.
type Records = iter.Seq2[Record, error]

// AppendRecord adds one to a page.
func AppendRecord(page []byte, r Record) []byte {
	page = append(binary.AppendUvarint(page, uint64(len(r.Key))), r.Key...)
	return append(binary.AppendUvarint(page, uint64(len(r.Value))), r.Value...)
}

func cutField(page []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(page)
	if n <= 0 || size > uint64(len(page)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return page[n:end:end], page[end:], true
}

// InPage yields the records of a page that have some keys.
func InPage(page []byte, keys Keys) Records {
	return func(yield func(Record, error) bool) {
		for rest := page; len(rest) > 0; {
			var r Record
			var hasValue bool
			r.Key, rest, _ = cutField(rest)
			r.Value, rest, hasValue = cutField(rest)
			if !hasValue || len(r.Key) == 0 {
				yield(Record{}, errMalformed)
				return
			}
			if bytes.Compare(r.Key, keys.From) < 0 {
				continue
			}
			if keys.endsBy(r.Key) || !yield(r, nil) {
				return
			}
		}
	}
}

// A cursor stands at the next record of a sequence.
type cursor struct {
	Record
	next func() (Record, error, bool)
}

// advance leaves the key nil at the end.
func (c *cursor) advance() (err error) {
	c.Record, err, _ = c.next()
	return err
}

type cursors []*cursor

func (cs cursors) Len() int           { return len(cs) }
func (cs cursors) Less(i, j int) bool { return bytes.Compare(cs[i].Key, cs[j].Key) < 0 }
func (cs cursors) Swap(i, j int)      { cs[i], cs[j] = cs[j], cs[i] }
func (cs *cursors) Push(c any)        { *cs = append(*cs, c.(*cursor)) }
func (cs *cursors) Pop() any {
	last := (*cs)[len(*cs)-1]
	*cs = (*cs)[:len(*cs)-1]
	return last
}

// Interleave merges sequences. It starts them all at once, since each may have to wait for its first block.
func Interleave(sequences ...Records) Records {
	return func(yield func(Record, error) bool) {
		var open cursors
		var starting errgroup.Group
		for _, records := range sequences {
			next, stop := iter.Pull2(records)
			defer stop()
			c := &cursor{next: next}
			open = append(open, c)
			starting.Go(c.advance)
		}
		err := starting.Wait()
		open = slices.DeleteFunc(open, func(c *cursor) bool { return c.Key == nil })
		heap.Init(&open)
		for err == nil && len(open) > 0 {
			if !yield(open[0].Record, nil) {
				return
			}
			err = open[0].advance()
			if open[0].Key == nil {
				heap.Pop(&open)
			} else {
				heap.Fix(&open, 0)
			}
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}
