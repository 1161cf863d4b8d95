//go:build linux

package vfs

import (
	"crypto/rand"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/inproc"
)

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
