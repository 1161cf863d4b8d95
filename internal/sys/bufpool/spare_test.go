package bufpool

import "testing"

func TestBuffersAreTakenBackByTheLastReturn(t *testing.T) {
	var loan Buffers
	large, small := loan.Get(1<<20+1), loan.Get(100)
	large[0], small[0] = 1, 1
	loan.Retain()
	if loan.Release(); large[0] != 1 {
		t.Fatal("it was wiped while it was shared")
	}
	if loan.Release(); large[0] != 0 || small[0] != 1 {
		t.Fatal("only the large one should have been wiped")
	}
}

func TestAnySizeCanBeTaken(t *testing.T) {
	for _, loan := range []*Buffers{nil, {}} {
		for bit := range 25 {
			for _, size := range []int{1<<bit - 1, 1 << bit, 1<<bit + 1, 1<<bit + slack, 1<<bit + slack + 1} {
				if b := loan.Get(size); len(b) != size || cap(b) != size || Footprint(size) < size {
					t.Errorf("asked for %d, got %d of %d", size, len(b), cap(b))
				}
			}
		}
		loan.Release()
	}
}
