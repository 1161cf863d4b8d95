package pack

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// Excerpt reads a run of a block's segments, and nothing else of it but its table. It returns false
// unless they prove right. Get can then tell whether the block is absent, damaged or of another form.
func (s *Store) Excerpt(h format.Hash, run format.SegmentRun, loan *bufpool.Buffers) (format.Excerpt, bool) {
	at := s.index.get(h).at
	f := s.file(at.pack)
	if f == nil {
		return format.Excerpt{}, false
	}
	head := make([]byte, headerSize+format.MaxTable)
	n, err := f.readAt(head, int64(at.offset))
	if err != nil || n < headerSize {
		return format.Excerpt{}, false
	}
	table := format.TableOf(head[headerSize:n])
	if table == nil {
		return format.Excerpt{}, false
	}
	start, end, ok := table.Span(run)
	if !ok {
		return format.Excerpt{}, false
	}
	excerpt := format.Excerpt{Table: table, Data: loan.Get(end - start)}
	n, err = f.readAt(excerpt.Data, int64(at.offset)+headerSize+int64(start))
	return excerpt, err == nil && n == end-start && excerpt.Proves(h, run)
}
