package client_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// overwrite writes new bytes into data, and saves that as an edit of the file at path.
func (u user) overwrite(path string, data []byte, off, length int) {
	u.t.Helper()
	io.ReadFull(noise(byte(rand.Int()), int64(length)), data[off:off+length])
	size := int64(len(data))
	edit := client.Edit{Size: size, Kept: size, Written: []client.Extent{{Start: int64(off), End: int64(off + length)}}, Bytes: bytes.NewReader(data)}
	content, err := u.OpenInfo(u.stat(path)).Rewrite(u.ctx, path, edit)
	u.ok(err)
	u.apply(client.Write(path, content, none))
}

// extended saves a file at path that has the blocks of another, and then zeros.
func (u user) extended(path string, file *client.File, size int64) client.Change {
	u.t.Helper()
	content, err := file.Rewrite(u.ctx, path, client.Edit{Size: size, Kept: file.Info().Size})
	u.ok(err)
	return client.Write(path, content, none)
}

func (u user) readsAt(file *client.File, data []byte, off, length int) {
	u.t.Helper()
	got := make([]byte, length)
	if _, err := file.ReadAt(u.ctx, got, int64(off)); err != nil || !bytes.Equal(got, data[off:off+length]) {
		u.t.Fatalf("%d bytes at %d are wrong: %v", length, off, err)
	}
}

// verifies takes all of a file from the servers.
func (u user) verifies(path string, want []byte) {
	u.t.Helper()
	var got bytes.Buffer
	file := u.OpenInfo(u.stat(path))
	u.ok(file.Verify(u.ctx, &got))
	same, err := file.Matches(u.ctx, bytes.NewReader(want))
	u.ok(err)
	stored, err := file.Stored(u.ctx)
	if err != nil || !stored || !same || !bytes.Equal(got.Bytes(), want) {
		u.t.Fatalf("%s has %d bytes of %d; stored %v, matches %v, %v", path, got.Len(), len(want), stored, same, err)
	}
}

func TestASmallAccessToALargeFileMovesLittle(t *testing.T) {
	faketime.Test(t, testASmallAccessToALargeFileMovesLittle)
}

func testASmallAccessToALargeFileMovesLittle(t *testing.T) {
	_, alice, bob := start(t, 3)
	data := []byte(noiseText(1, 20<<20))
	alice.apply(alice.file("/f", string(data)))
	file := bob.OpenInfo(bob.stat("/f"))
	if _, received := bob.traffic(func() { bob.readsAt(file, data, 11<<20, 4096) }); received > 80<<10 {
		t.Errorf("a read took %d bytes", received)
	}
	if sent, received := bob.traffic(func() { bob.overwrite("/f", data, 5<<20, 4096) }); sent > 80<<10 || received > 80<<10 {
		t.Errorf("a write sent %d bytes, and took %d", sent, received)
	}
	if _, received := bob.traffic(func() { bob.overwrite("/f", data, 5<<20, 4096) }); received > 12<<10 {
		t.Errorf("writing the same page again took %d bytes", received)
	}
	alice.verifies("/f", data)
}

func TestAnEditedFileOutlivesItsOlderVersions(t *testing.T) {
	faketime.Test(t, testAnEditedFileOutlivesItsOlderVersions)
}

func testAnEditedFileOutlivesItsOlderVersions(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	dice, data := seeded.Rand(t), []byte(noiseText(1, 3<<20))
	alice.apply(client.Mkdir("/d", none))
	alice.apply(alice.file("/d/f", string(data)))
	first := alice.stat("/d/f").Tree
	for range 60 {
		length := 1 + dice.IntN(100<<10)
		bob.overwrite("/d/f", data, dice.IntN(len(data)-length), length)
	}
	alice.expireHistory(cluster)
	for _, err := alice.Block(alice.ctx, first); !errors.Is(err, blockrpc.ErrMissing); _, err = alice.Block(alice.ctx, first) {
		alice.ok(err)
		time.Sleep(time.Second)
	}
	as(t, cluster, "carol").verifies("/d/f", data)
}

func TestAPurgeOfOverwrittenBytesMovesTheRestOfTheirLeaf(t *testing.T) {
	faketime.Test(t, testAPurgeOfOverwrittenBytesMovesTheRestOfTheirLeaf)
}

func testAPurgeOfOverwrittenBytesMovesTheRestOfTheirLeaf(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	for name, size := range map[string]int64{"/short": 300 << 10, "/long": 3 << 20} {
		data := []byte(noiseText(1, size))
		bob.apply(bob.file(name, string(data)))
		leaked := alice.OpenInfo(alice.stat(name))
		root, err := alice.Block(alice.ctx, leaked.Info().Tree)
		alice.ok(err)
		bob.overwrite(name, data, 200<<10, 40)
		alice.ok(alice.Purge(alice.ctx, alice.planPurge(name, []int64{size}, name)))
		alice.awaitErased(cluster, 0, [][]byte{root})
		_, err = leaked.ReadAt(alice.ctx, make([]byte, 40), 200<<10)
		alice.is(err, client.ErrPurged)
		if alice.IsSliced(alice.ctx, name) {
			t.Errorf("%s still has the leaf with the purged bytes", name)
		}
		bob.overwrite(name, data, 0, 1)
		alice.verifies(name, data)
	}
}

func TestADamagedSegmentIsReadFromAnotherNode(t *testing.T) {
	faketime.Test(t, testADamagedSegmentIsReadFromAnotherNode)
}

func testADamagedSegmentIsReadFromAnotherNode(t *testing.T) {
	cluster, alice, bob := start(t, 2)
	data := []byte(noiseText(1, 12<<20))
	alice.apply(alice.file("/f", string(data)))
	packs, _ := filepath.Glob(filepath.Join(cluster.NodeDir(0), "*", "blocks", "*.pack1"))
	damaged := 0
	for _, name := range packs {
		pack, err := os.OpenFile(name, os.O_RDWR, 0)
		alice.ok(err)
		info, _ := pack.Stat()
		for off := int64(20 << 10); off < info.Size(); off += 10 << 10 {
			pack.WriteAt([]byte("rot"), off)
			damaged++
		}
		pack.Close()
	}
	if damaged < 1000 {
		t.Fatalf("%d places were damaged", damaged)
	}
	for off := len(data) - 100; off > 0; off -= 700 << 10 {
		bob.readsAt(bob.OpenInfo(bob.stat("/f")), data, off, 100)
	}
}

func TestALostSegmentIsTampering(t *testing.T) { faketime.Test(t, testALostSegmentIsTampering) }

func testALostSegmentIsTampering(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	data := []byte(noiseText(1, 3<<20))
	alice.apply(alice.file("/f", string(data)))
	file := bob.OpenInfo(bob.stat("/f"))
	bob.readsAt(file, data, 1<<20, 1)
	alice.loseAllBlocks(cluster)
	_, err := file.ReadAt(bob.ctx, make([]byte, 1), 2<<20)
	bob.is(err, client.ErrTampering)
}

func TestAnEditThatWasNeverSavedCanBeReadCopiedAndEdited(t *testing.T) {
	faketime.Test(t, testAnEditThatWasNeverSavedCanBeReadCopiedAndEdited)
}

func testAnEditThatWasNeverSavedCanBeReadCopiedAndEdited(t *testing.T) {
	_, alice, bob := start(t, 1)
	data := []byte(noiseText(1, 3<<20))
	alice.apply(alice.file("/f", string(data)))
	edited := func(file *client.File, at int64) *client.File {
		data[at]++
		edit := client.Edit{Size: 3 << 20, Kept: 3 << 20, Written: []client.Extent{{Start: at, End: at + 1}}, Bytes: bytes.NewReader(data)}
		content, err := file.Rewrite(alice.ctx, "/f", edit)
		alice.ok(err)
		return alice.OpenInfo(file.Info().WithContent(content))
	}
	second := edited(edited(alice.OpenInfo(alice.stat("/f")), 5), 2<<20)
	var got bytes.Buffer
	if err := second.Verify(alice.ctx, &got); err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("it reads as %d other bytes: %v", got.Len(), err)
	}
	alice.apply(client.Write("/copy", second.Content(), none))
	bob.verifies("/copy", data)
}

func TestAFileThatWasEditedBeforeAnyQuotaCanBeEditedCopiedAndRestoredUnderOne(t *testing.T) {
	faketime.Test(t, testAFileThatWasEditedBeforeAnyQuotaCanBeEditedCopiedAndRestoredUnderOne)
}

func testAFileThatWasEditedBeforeAnyQuotaCanBeEditedCopiedAndRestoredUnderOne(t *testing.T) {
	_, alice, bob := start(t, 1)
	dice, data := seeded.Rand(t), []byte(noiseText(1, 3<<20))
	scribble := func() {
		for range 30 {
			length := 1 + dice.IntN(30<<10)
			bob.overwrite("/f", data, dice.IntN(len(data)-length), length)
		}
	}
	alice.apply(alice.file("/f", string(data)))
	scribble()
	bob.overwrite("/f", data, 1<<20, 100<<10)
	old, was, file := alice.keepSnapshot("old"), bytes.Clone(data), alice.OpenInfo(alice.stat("/f"))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1 << 30}, "bob"))
	scribble()
	alice.verifies("/f", data)
	alice.apply(client.Write("/copy", file.Content(), none))
	bob.verifies("/copy", was)
	alice.ok(old.Restore(alice.ctx, "/f", nil))
	bob.verifies("/f", was)
}

func TestASmallWriteUnderAQuotaMovesLittle(t *testing.T) {
	faketime.Test(t, testASmallWriteUnderAQuotaMovesLittle)
}

func testASmallWriteUnderAQuotaMovesLittle(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1 << 30}, "bob"))
	data := []byte(noiseText(1, 12<<20))
	bob.apply(bob.file("/f", string(data)))
	var dear []int
	for round := range 40 { // The nodes allow for about eight segments. A leaf or two must then be stored anew.
		if sent, _ := bob.traffic(func() { bob.overwrite("/f", data, 5<<20+round%20*(33<<10), 1) }); sent > 128<<10 {
			dear = append(dear, round)
		}
	}
	if len(dear) > 10 || len(dear) > 0 && dear[0] < 4 {
		t.Errorf("these writes sent over 128 KB: %v", dear)
	}
	alice.verifies("/f", data)
}

func TestAnEditIsSavedThoughTheFirstQuotaOvertakesIt(t *testing.T) {
	faketime.Test(t, testAnEditIsSavedThoughTheFirstQuotaOvertakesIt)
}

func testAnEditIsSavedThoughTheFirstQuotaOvertakesIt(t *testing.T) {
	_, alice, bob := start(t, 1)
	data := []byte(noiseText(1, 3<<20))
	bob.apply(bob.file("/f", string(data)))
	clear(data[100<<10 : 300<<10])
	edit := client.Edit{Size: 3 << 20, Kept: 3 << 20, Written: []client.Extent{{Start: 100 << 10, End: 300 << 10}}, Bytes: bytes.NewReader(data)}
	old := bob.stat("/f")
	content, err := bob.OpenInfo(old).Rewrite(bob.ctx, "/f", edit)
	bob.ok(err)
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1 << 30}, "alice"))
	bob.apply(client.Write("/f", content, none))
	alice.verifies("/f", data)
	if old.WithContent(content).Tree != alice.stat("/f").Tree {
		t.Error("its writer does not know the version that was saved")
	}
}
