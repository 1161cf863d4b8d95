package device

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/verify"
	"forkguard.dev/forkguard/internal/wire"
)

// signInto journals n seals, and returns the file and its length after each.
func signInto(t testing.TB, dir string, n int) (data []byte, ends []int) {
	j, _, _, err := openJournal(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer j.close()
	c := fixture.NewTeam(0, 1).Client(1)
	var inFlight []*flight
	for range n {
		r := &wire.Request{Structure: c.Count(format.Structure{Op: format.OpSeal}).Structure}
		inFlight = append(inFlight, &flight{request: r})
		if err := j.write(entry{Signed: []wire.Request{*r}}, &c.Memory, inFlight); err != nil {
			t.Fatal(err)
		}
		ends = append(ends, j.size)
	}
	return fixture.Must(os.ReadFile(filepath.Join(dir, journalFile))), ends
}

func TestATornJournalKeepsEveryWholeRecord(t *testing.T) {
	data, ends := signInto(t, t.TempDir(), 3)
	for cut := ends[0]; cut <= len(data); cut++ {
		want, _ := slices.BinarySearch(ends, cut+1)
		// A power cut may also leave zeros where the rest should be.
		for _, zeros := range []int{0, 4096} {
			torn := slices.Concat(data[:cut], make([]byte, zeros))
			unsettled, err := replayJournal(torn, new(verify.Memory))
			if got := len(unsettled); err != nil || got < want || zeros == 0 && got != want {
				t.Fatalf("cut at %d, then %d zeros: %d structures and %v, want %d", cut, zeros, got, err, want)
			}
		}
	}
}

// Going on from before the damage would sign a second structure with one counter.
func TestDamageBeforeTheLastRecordIsAnError(t *testing.T) {
	dir := t.TempDir()
	data, ends := signInto(t, dir, 3)
	for i := range ends[1] {
		damaged := slices.Clone(data)
		damaged[i] ^= 0x10
		if err := os.WriteFile(filepath.Join(dir, journalFile), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, _, err := openJournal(dir); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a bit flipped in byte %d: %v", i, err)
		}
	}
}

func FuzzJournal(f *testing.F) {
	data, _ := signInto(f, f.TempDir(), 2)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		replayJournal(data, new(verify.Memory))
	})
}
