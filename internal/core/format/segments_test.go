package format

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func segmentedBlock(dataSize int) ([]byte, Hash) {
	block := make([]byte, TableSize(dataSize)+dataSize)
	rand.NewChaCha8([32]byte{}).Read(block)
	return block, FillTable(block, dataSize)
}

func TestAnyChangeOfASegmentedBlockChangesItsName(t *testing.T) {
	block, name := segmentedBlock(2*SegmentSize + 5)
	if BlockHash(block) != name || name == Sum(DomainBlock, block) {
		t.Fatal("it is not named by its table")
	}
	others := [][]byte{block[:len(block)-1], block[:len(block)-5], append(slices.Clone(block), 0), TableOf(block)}
	for at := 0; at < len(block); at += 1 + at/len(TableOf(block))*997 {
		others = append(others, slices.Clone(block))
		others[len(others)-1][at] ^= 1
	}
	for i, other := range others {
		if BlockHash(other) != Sum(DomainBlock, other) {
			t.Errorf("change %d passes for a segmented block", i)
		}
	}
}

func TestAnExcerptProvesOnlyItsOwnRun(t *testing.T) {
	block, name := segmentedBlock(2*SegmentSize + 5)
	var runs []SegmentRun
	for i := range uint16(16) {
		runs = append(runs, SegmentRun{i / 4, i % 4})
	}
	for _, run := range runs {
		excerpt, ok := ExcerptOf(block, name, run)
		if ok != (run.End() <= 3) || excerpt.Proves(name, run) != ok || excerpt.Proves(Hash{}, run) {
			t.Errorf("%v: cut %v, proved %v", run, ok, excerpt.Proves(name, run))
		}
		if !ok || run.Count == 0 {
			continue
		}
		for _, other := range runs {
			if other != run && excerpt.Proves(name, other) {
				t.Errorf("%v passes for %v", run, other)
			}
		}
		for _, forged := range []Excerpt{
			{excerpt.Table, bytes.ToUpper(excerpt.Data)},
			{excerpt.Table, excerpt.Data[:(len(excerpt.Data)-1)/SegmentSize*SegmentSize]},
			{block[:len(excerpt.Table)+1], excerpt.Data},
			{excerpt.Table[:len(excerpt.Table)-1], excerpt.Data},
			{nil, excerpt.Data},
		} {
			if forged.Proves(name, run) {
				t.Errorf("%v: a forgery of %d and %d bytes passes", run, len(forged.Table), len(forged.Data))
			}
		}
	}
}
