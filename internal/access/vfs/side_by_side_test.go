//go:build linux

package vfs

import (
	"crypto/rand"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/inproc"
)

// This is mostly for the race detector. Files are used under their own locks, two threads at each, while other calls change their paths and the tables.
func TestOpenFilesAreUsedSideBySide(t *testing.T) {
	const files, rounds = 3, 150
	b := newLockBench(t)
	root := Request{Node: Root}
	var dir Entry
	b.wantOK(b.fs.Mkdir(&MakeRequest{Request: root, Mode: 0o700}, "0", &dir))
	check := func(status syscall.Errno) {
		if status != 0 {
			t.Error(status)
		}
	}
	var threads sync.WaitGroup
	var handles []*WriteRequest
	for file := range files {
		var made Entry
		b.wantOK(b.fs.Mknod(&MakeRequest{Request: Request{Node: dir.Node}, Mode: syscall.S_IFREG | 0o600}, fmt.Sprint(file), &made))
		for half := range 2 {
			in := b.openToWrite(b.fs.table.node(made.Node))
			in.Offset = uint64(4 * half)
			b.write(in, "    ")
			handles = append(handles, in)
		}
	}
	for _, in := range handles {
		threads.Go(func() {
			for round := range rounds {
				want, got := fmt.Sprintf("%4d", round), make([]byte, 4)
				_, status := b.fs.Write(in, []byte(want))
				check(status)
				_, status = b.fs.Read(&ReadRequest{Request: in.Request, Handle: in.Handle, Offset: in.Offset}, got)
				if check(status); string(got) != want {
					t.Errorf("it reads %q after writing %q", got, want)
				}
				check(b.fs.GetAttr(&HandleRequest{Request: in.Request}, new(Attr)))
				if round%50 == 0 {
					check(b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}))
				}
			}
		})
	}
	const renames = 10
	for i := range renames {
		check(b.fs.Rename(&RenameRequest{Request: root, NewDir: Root}, fmt.Sprint(i), fmt.Sprint(i+1)))
		check(b.fs.Lookup(&Request{Node: dir.Node}, fmt.Sprint(i%files), new(Entry)))
		b.fs.Release(&HandleRequest{Request: Request{Node: b.file.id}, Handle: b.open()})
	}
	threads.Wait()
	for i, in := range handles {
		b.wantSaved(in, fmt.Sprint("/", renames, "/", i/2), fmt.Sprintf("%4d%4d", rounds-1, rounds-1))
	}
}

// Each thread writes, reads and looks at a file of its own, with no kernel and no server to wait for. So with
// -cpu 1,8,32 this shows how far open files hold each other up. An operation is three requests.
func BenchmarkOpenFilesSideBySide(b *testing.B) {
	f := newFS(b.Context(), inproc.Start(b, 1, "alice").Client("alice"), noKernel{}, Options{})
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		var entry Entry
		var opened Opened
		status := f.Create(&MakeRequest{Request: Request{Node: Root}, Mode: 0o600, Flags: syscall.O_RDWR}, rand.Text(), &entry, &opened)
		file, page := Request{Node: entry.Node}, make([]byte, 4096)
		for status == 0 && pb.Next() {
			_, wrote := f.Write(&WriteRequest{Request: file, Handle: opened.Handle, Offset: 1, Size: uint32(len(page))}, page)
			_, read := f.Read(&ReadRequest{Request: file, Handle: opened.Handle}, page)
			status = max(wrote, read, f.GetAttr(&HandleRequest{Request: file}, new(Attr)))
		}
		if status != 0 {
			b.Error(status)
		}
	})
}
