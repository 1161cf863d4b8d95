package apply

import (
	"math/rand/v2"
	"testing"
)

func TestOwnerCountsAreThoseOfAMapAndLeaveNoPage(t *testing.T) {
	var counts ownerCounts
	r, model := rand.New(rand.NewPCG(1, 1)), map[uint64]int{}
	for range 20_000 {
		size, more := r.Uint64N(5)*sizesPerPage+r.Uint64N(3)*(sizesPerPage/2-1), 1+r.IntN(2)
		if model[size] > 0 {
			more = -1
		}
		model[size] += more
		if got := counts.add(size, more); got != model[size] || counts.of(size) != got {
			t.Fatalf("size %d has %d owners, and not %d", size, got, model[size])
		}
	}
	for size, owners := range model {
		counts.add(size, -owners)
	}
	if len(counts.pages) > 0 {
		t.Errorf("%d pages are left", len(counts.pages))
	}
}
