package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestATrieThatIsBuiltInPartsIsTheSame(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 1, builtAtOnce, builtAtOnce + 1, builtAtOnce + 2, 5 * builtAtOnce} {
		for _, shared := range []int{0, 1, 9} { // bytes that all tags but one begin with
			items := make([]dirItem, count)
			for i := range items {
				items[i].record = []byte{plainRecord, byte(i)}
				random.Read(items[i].tag[:])
				if i > 1 {
					copy(items[i].tag[:shared], items[1].tag[:])
				}
			}
			slices.SortFunc(items, dirItem.compare)
			inParts := trieBuilder{part: hashPart}
			if err := scanOf(items)(inParts.add); err != nil {
				t.Fatal(err)
			}
			if count > 0 && inParts.add(items[count-1]) == nil {
				t.Error("a tag may come twice")
			}
			got, err := inParts.finish()
			if want, _ := hashPart(items, 0); err != nil || got.Hash() != want.Hash() {
				t.Errorf("%d items that share %d bytes make another trie: %v", count, shared, err)
			}
		}
	}
}
