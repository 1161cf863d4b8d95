package layers

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestATrieThatIsBuiltInPartsIsTheSame(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 1, BuiltAtOnce, BuiltAtOnce + 1, BuiltAtOnce + 2, 5 * BuiltAtOnce} {
		for _, shared := range []int{0, 1, 9} { // bytes that all tags but one begin with
			items := make([]Item, count)
			for i := range items {
				items[i].Record = []byte{PlainRecord, byte(i)}
				random.Read(items[i].Tag[:])
				if i > 1 {
					copy(items[i].Tag[:shared], items[1].Tag[:])
				}
			}
			slices.SortFunc(items, Item.Compare)
			inParts := TrieBuilder{Part: hashPart}
			if err := ScanOf(items)(inParts.Add); err != nil {
				t.Fatal(err)
			}
			if count > 0 && inParts.Add(items[count-1]) == nil {
				t.Error("a tag may come twice")
			}
			got, err := inParts.Finish()
			if want, _ := hashPart(items, 0); err != nil || got.Hash() != want.Hash() {
				t.Errorf("%d items that share %d bytes make another trie: %v", count, shared, err)
			}
		}
	}
}
