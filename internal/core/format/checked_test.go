package format

import (
	"bytes"
	"testing"
)

func TestACheckedBlockIsGivenOutOnlyUnderItsOwnName(t *testing.T) {
	const dataSize = 2 * SegmentSize
	block := append(make([]byte, TableSize(dataSize)), bytes.Repeat([]byte("abc"), dataSize)[:dataSize]...)
	name, other := FillTable(block, dataSize), Hash{1}
	first, second := SegmentRun{Count: 1}, SegmentRun{First: 1, Count: 1}
	excerpt, _ := ExcerptOf(block, name, first)
	whole, _ := CheckBlock(name, block)
	part, _ := CheckExcerpt(name, first, excerpt)
	misnamed, _ := CheckBlock(other, block)
	misplaced, _ := CheckExcerpt(name, second, excerpt)
	for title, c := range map[string]struct {
		checked            Checked
		name               Hash
		run                SegmentRun
		asBlock, asExcerpt []byte
	}{
		"a block":             {whole, name, first, block, block},
		"a run":               {part, name, first, nil, excerpt.Data},
		"another block":       {whole, other, first, nil, nil},
		"another block's run": {part, other, first, nil, nil},
		"another run":         {part, name, second, nil, nil},
		"a false block":       {misnamed, other, first, nil, nil},
		"a false run":         {misplaced, name, second, nil, nil},
		"nothing":             {},
	} {
		if got, ok := c.checked.Block(c.name); ok != (c.asBlock != nil) || !bytes.Equal(got, c.asBlock) {
			t.Errorf("%s: Block gives %d bytes, and %v", title, len(got), ok)
		}
		if got, ok := c.checked.Excerpt(c.name, c.run); ok != (c.asExcerpt != nil) || !bytes.Equal(got.Data, c.asExcerpt) {
			t.Errorf("%s: Excerpt gives %d bytes, and %v", title, len(got.Data), ok)
		}
	}
}
