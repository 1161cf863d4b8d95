package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// signInto journals n seals, of which it syncs the first few, and returns the file and
// its length after each. Their heads hold bytes that the servers have chosen.
func signInto(t testing.TB, dir string, n, synced int, chosen []byte) (data []byte, ends []int) {
	j, _, _, err := openJournal(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer j.close()
	c := fixture.NewTeam(0, 1).Client(1)
	c.Receipt = &format.Receipt{Checkpoint: *aheadWith(chosen)}
	var inFlight []*signedOp
	for range n {
		r := &wire.Request{Structure: c.SignCounted(format.Structure{Op: format.OpSeal}).Structure}
		inFlight = append(inFlight, &signedOp{request: r})
		if err := j.write(journalEntry{Signed: []wire.Request{*r}}, &c.DurableState, inFlight); err != nil {
			t.Fatal(err)
		}
		ends = append(ends, j.size)
		if len(ends) <= synced {
			fixture.Must(0, j.sync())
		}
	}
	return fixture.Must(os.ReadFile(filepath.Join(dir, journalFile))), ends
}

func TestATornJournalKeepsEveryWholeRecord(t *testing.T) {
	data, ends := signInto(t, t.TempDir(), 3, 3, nil)
	for cut := ends[0]; cut <= len(bytes.TrimRight(data, "\x00")); cut++ {
		want, _ := slices.BinarySearch(ends, cut+1)
		// A power cut may also leave zeros where the rest should be.
		for _, zeros := range []int{0, 4096} {
			torn := slices.Concat(data[:cut], make([]byte, zeros))
			found, err := replayJournal(torn, new(verify.DurableState))
			if got := len(found.unsettled); err != nil || got < want || zeros == 0 && got != want {
				t.Fatalf("cut at %d, then %d zeros: %d structures and %v, want %d", cut, zeros, got, err, want)
			}
		}
	}
}

// Going on from before the damage would sign a second structure with one counter.
func TestDamageToAnySyncedEntryIsAnError(t *testing.T) {
	dir := t.TempDir()
	data, ends := signInto(t, dir, 3, 3, nil)
	for i := range ends[2] {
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

// A disk writes the pages that were not synced in any order.
func TestAHoleInWhatWasNeverSyncedIsNoDamage(t *testing.T) {
	data, ends := signInto(t, t.TempDir(), 4, 2, nil)
	for i := ends[1]; i < ends[2]; i++ {
		holed := slices.Clone(data)
		holed[i] ^= 0xff
		var m verify.DurableState
		found, err := replayJournal(holed, &m)
		if err != nil || len(found.unsettled) != 2 {
			t.Fatalf("a hole at byte %d: %d structures, %v", i, len(found.unsettled), err)
		}
	}
}

// aheadWith returns a head that nobody has vouched for, in which the servers are free to
// choose every hash. They fill the longest run of those with the given bytes.
func aheadWith(chosen []byte) *format.Checkpoint {
	head := &format.Checkpoint{Before: format.Frontier{Size: 1<<40 - 1, Peaks: make([]format.Hash, 40)}}
	head.Header.Number = head.Before.Size
	h := &head.Header
	inHeader := chosen
	for _, field := range []*format.Hash{&h.Files, &h.Registry, &h.Vector, &h.Policy, &h.Counted, &h.Tickets} {
		inHeader = inHeader[copy(field[:], inHeader):]
	}
	copy(h.Tickets[:], chosen)
	copy(head.Signature[:], chosen)
	var numbers [26]byte
	copy(numbers[:], chosen)
	h.Holders = binary.BigEndian.Uint32(numbers[0:])
	h.QuorumAged = binary.BigEndian.Uint64(numbers[4:])
	h.UnconfirmedAged = binary.BigEndian.Uint64(numbers[12:])
	head.Generation = binary.BigEndian.Uint32(numbers[20:])
	head.Node = format.NodeID(binary.BigEndian.Uint16(numbers[24:]))
	for i := range head.Before.Peaks {
		chosen = chosen[copy(head.Before.Peaks[i][:], chosen):]
	}
	return head
}

// Whatever bytes the servers choose, a write that is cut short loses only itself.
func FuzzATornJournalWithChosenBytes(f *testing.F) {
	mark := appendRecord(make([]byte, markerSize), &addition{Synced: 1 << 30})
	for _, chosen := range [][]byte{mark, appendRecord(nil, &journalEntry{Version: 1}), appendRecord(nil, &journalEntry{Version: journalVersion})} {
		f.Add(chosen, uint8(10))
	}
	f.Fuzz(func(t *testing.T, chosen []byte, lost uint8) {
		data, ends := signInto(t, t.TempDir(), 3, 2, chosen)
		found, err := replayJournal(data[:ends[2]-1-int(lost)], new(verify.DurableState))
		if err != nil || len(found.unsettled) != 2 {
			t.Fatalf("%d structures, and %v", len(found.unsettled), err)
		}
	})
}

func TestAJournalOfVersion1IsRead(t *testing.T) {
	c := fixture.NewTeam(0, 1).Client(1)
	var data []byte
	for range 3 {
		r := wire.Request{Structure: c.SignCounted(format.Structure{Op: format.OpSeal}).Structure}
		data = appendRecord(data, &journalEntry{Version: 1, Progress: c.Progress, Signed: []wire.Request{r}})
	}
	if found, err := replayJournal(data, new(verify.DurableState)); err != nil || len(found.unsettled) != 3 {
		t.Errorf("whole: %d structures, and %v", len(found.unsettled), err)
	}
	if found, err := replayJournal(data[:len(data)-1], new(verify.DurableState)); err != nil || len(found.unsettled) != 2 {
		t.Errorf("torn: %d structures, and %v", len(found.unsettled), err)
	}
	data[len(data)/2] ^= 1
	if _, err := replayJournal(data, new(verify.DurableState)); err == nil {
		t.Error("damage in the middle is passed over")
	}
}

func TestAnOlderJournalSaysThatOthersMayHaveChangedNamesUpToItsHead(t *testing.T) {
	c := fixture.NewTeam(0, 1).Client(1)
	c.Head.Header.Number = 6
	c.Head.Before = format.Frontier{}
	for range c.Head.Header.Number {
		c.Head.Before.Append(new(format.Header))
	}
	var m verify.DurableState
	_, err := replayJournal(appendRecord(nil, &journalEntry{Version: 1, Progress: c.Progress}), &m)
	if err != nil || m.OthersRenamed != 7 {
		t.Errorf("got %d, and %v", m.OthersRenamed, err)
	}
}

// Notes and evidence are made from the kept amendments, and those are sent only once.
func TestATornAmendmentHidesNoLaterOne(t *testing.T) {
	s := emptyStage(t)
	s.who = func() format.DeviceID { return bob }
	fixture.Must(s.read(s.ctx, ReadRequest{Queries: []format.Query{{}}}))
	s.bob.Close(s.ended())
	path := filepath.Join(s.bob.config.Dir, amendmentsFile)
	kept := fixture.Must(os.ReadFile(path))
	fixture.Must(0, os.WriteFile(path, append(kept, kept[:20]...), 0o600))
	s.bob = fixture.Must(Open(s.bob.config))
	s.amend(format.Edits{Settings: &team.Policy.Settings})
	fixture.Must(s.read(s.ctx, ReadRequest{Queries: []format.Query{{}}}))
	if got := len(s.bob.KeptAmendments()); got != 2 {
		t.Errorf("%d amendments are kept", got)
	}
}

func FuzzJournal(f *testing.F) {
	data, _ := signInto(f, f.TempDir(), 2, 2, nil)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		replayJournal(data, new(verify.DurableState))
	})
}

// Later entries hold only the vector's rise and the window's new part.
func TestTheEntriesAddUpToTheMemory(t *testing.T) {
	s := newStage(t)
	for i := range 12 {
		s.save(fixture.Write("f", 1))
		switch i % 3 {
		case 0:
			fixture.Must(s.wait(s.submit(fixture.Write("g", 1))))
		case 1:
			s.answer()
			s.save(fixture.Write("f", 2))
			s.jump()
		case 2: // a reply that brings a tally is written down at once
			go s.bob.Read(s.ctx, leasedStat("f"))
			_, read := s.awaitRead()
			s.OrderOps(read)
			c, reads := s.view()
			s.NewTally = true
			fixture.Must(0, s.send(s.Answer(c, s.Vouched(s.Size(), s.Vouch(alice, s.Size()), s.Vouch(carol, s.Size())), 0, reads)))
			s.NewTally = false
		}
		s.locked(func(d *Device) {
			fixture.Must(0, d.writeJournal(journalEntry{}))
			_, onDisk, _, err := openJournal(d.config.Dir)
			encode := func(m *verify.DurableState) []byte {
				return slices.Concat(codec.Encode(&m.Progress), codec.Encode(&m.VectorCheckpoint), codec.Encode(&m.Window), codec.Encode(&m.Copies))
			}
			if err != nil || !slices.Equal(encode(&onDisk), encode(&d.verifier.DurableState)) {
				t.Fatalf("in round %d the journal has another memory: %v", i, err)
			}
		})
		fixture.Must(s.read(s.ctx, leasedStat("f")))
	}
}

// After a sync that failed, the page cache shows bytes that no later sync would write.
func TestARunGoesOnInTheLastOnesFileOnlyIfAllOfItIsOnDisk(t *testing.T) {
	for name, c := range map[string]struct {
		synced  int
		tail    string
		resumes bool
	}{
		"it ended well":        {3, "", true},
		"an entry has no mark": {2, "", false},
		"a record is torn":     {3, "torn", false},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, journalFile)
		data, _ := signInto(t, dir, 3, c.synced, nil)
		fixture.Must(0, os.WriteFile(path, append(data, c.tail...), 0o600))
		before := fixture.Must(os.Stat(path))
		j, m, unsettled, err := openJournal(dir)
		var inFlight []*signedOp
		for _, r := range unsettled {
			inFlight = append(inFlight, &signedOp{request: r})
		}
		m.Aged = 7
		fixture.Must(0, errors.Join(err, j.write(journalEntry{}, &m, inFlight), j.close()))
		if resumed := os.SameFile(before, fixture.Must(os.Stat(path))); resumed != c.resumes {
			t.Errorf("%s: resumed is %v", name, resumed)
		}
		if _, m, _, err = openJournal(dir); err != nil || len(m.Pending) != 3 || m.Aged != 7 {
			t.Errorf("%s: afterwards it has %d structures, and %v", name, len(m.Pending), err)
		}
	}
}

// Before pins, a read could rest on a head that nobody had vouched for. The upgrade must not forget that head.
func TestAnOlderJournalsUnvouchedHeadStillBindsTheServers(t *testing.T) {
	for name, want := range map[string]error{"true": nil, "of a fork": ErrTampering} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.Order(nil)
			s.answer()
			fork := s.Fork(s.Size())
			defer fork.Close()
			s.Order(nil)
			fork.Order(nil, format.Hash{1})
			ahead := s.Signed(s.Size())
			if want != nil {
				ahead = fork.Signed(fork.Size())
			}
			c, _ := s.view()
			s.bob.Close(s.ended())

			entry := codec.Encode(&journalEntry{Version: 6, Progress: c.Progress, Vector: &c.VectorCheckpoint, Marker: newMarker()})
			afterHead := 1 + len(codec.Encode(&c.Head))
			const markAndTwoOptions = 4
			old := slices.Concat(entry[:afterHead], []byte{1}, codec.Encode(&ahead), entry[afterHead+markAndTwoOptions:])
			record := appendRecord(nil, codec.Func(func(c *codec.Coder) { c.Fixed(old) }))
			fixture.Must(0, os.WriteFile(filepath.Join(s.bob.config.Dir, journalFile), record, 0o600))

			s.bob = fixture.Must(Open(s.bob.config))
			s.locked(func(d *Device) { fixture.Must(0, d.repairJournal()) })
			s.restart() // now from version 7
			if _, err := s.read(s.ctx, leasedStat("")); !errors.Is(err, want) {
				t.Errorf("the first read gave %v", err)
			}
		})
	}
}
