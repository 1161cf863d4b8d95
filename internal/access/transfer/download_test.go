package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// See journal/bugs/put-succeeds-with-half-a-download.md.
func TestPutDoesNotSucceedWithHalfADownload(t *testing.T) {
	openbug.Expect(t)
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	download := fixture.Must(os.Create(filepath.Join(src, "image")))
	defer download.Close()
	fixture.Must(download.Write(make([]byte, 4<<20)))
	network := &meddler{act: func() { fixture.Must(download.WriteString("more")) }}
	if PutTree(t.Context(), alice, src, "/d", Options{Observer: network}) == nil {
		openbug.Shown(t, "put has succeeded, and only said %q", network.skipped)
	}
}
