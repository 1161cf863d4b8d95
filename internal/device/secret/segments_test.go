package secret

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

func TestTheKeysOfARunAreThoseOfItsSegmentsAlone(t *testing.T) {
	all := new(BlockKey{3}).AllSegments()
	keys := all.Each(all.Run())
	distinct := map[BlockKey]bool{}
	for _, key := range keys {
		distinct[key] = true
	}
	if len(distinct) != format.MaxSegments {
		t.Fatalf("%d keys", len(distinct))
	}
	for first := 0; first < len(keys); first += 1 + first/8 {
		for end := len(keys); end > first; end -= 1 + (end-first)/8 {
			run := format.SegmentRun{First: uint16(first), Count: uint16(end - first)}
			wider := format.SegmentRun{First: run.First / 2, Count: uint16(end) - run.First/2}
			var decoded SegmentKeys
			if err := codec.Decode(codec.Encode(new(all.Narrow(wider).Narrow(run))), &decoded); err != nil || decoded != all.Narrow(run) {
				t.Fatalf("%v: narrowing twice gives other keys, %v", run, err)
			}
			if !slices.Equal(decoded.Each(all.Run()), keys[first:end]) {
				t.Fatalf("%v opens other segments", run)
			}
		}
	}
}
