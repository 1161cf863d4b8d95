package ring

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestKeepsTheNewestInOrder(t *testing.T) {
	r := &Ring{Path: filepath.Join(t.TempDir(), "r"), FileBytes: 120}
	for i := range 95 {
		if err := r.Add(fmt.Appendf(nil, "%04d", i)); err != nil {
			t.Fatal(err)
		}
	}
	all, wrapped, err := r.All()
	if err != nil || !wrapped || len(all) != 15 || string(all[0]) != "0080" || string(all[14]) != "0094" {
		t.Fatalf("got %q, %v, %v", all, wrapped, err)
	}
}

func TestATornRecordHidesNoOther(t *testing.T) {
	r := &Ring{Path: filepath.Join(t.TempDir(), "r"), FileBytes: 1 << 20}
	r.Add([]byte("first"))
	r.Add([]byte("torn by a crash"))
	os.Truncate(r.Path, 22)
	r.Add([]byte("third"))
	if all, wrapped, err := r.All(); fmt.Sprintf("%s", all) != "[first third]" || wrapped || err != nil {
		t.Fatalf("got %q, %v, %v", all, wrapped, err)
	}
}
