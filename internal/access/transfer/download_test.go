package transfer

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// See journal/bugs/put-succeeds-with-half-a-download.md.
func TestPutDoesNotSucceedWithHalfADownload(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	download := fixture.Must(os.Create(filepath.Join(src, "image")))
	defer download.Close()
	fixture.Must(download.Write(make([]byte, 4<<20)))
	network := &meddler{act: func() { fixture.Must(download.WriteString("more")) }}
	if PutTree(t.Context(), alice, src, "/d", Options{Observer: network}) == nil {
		t.Errorf("put has succeeded, and only said %q", network.skipped)
	}
	if len(network.skipped) != 1 || !strings.Contains(network.skipped[0], "--growing") {
		t.Errorf("it says %q", network.skipped)
	}
	if _, err := alice.Stat(t.Context(), "/d/image"); !errors.Is(err, client.ErrNotExist) {
		t.Error("half of it is saved:", err)
	}
	if _, _, err := UploadFile(t.Context(), alice, download.Name(), "/image", Options{Observer: network}); !errors.Is(err, ErrChanged) {
		t.Error("the same file alone:", err)
	}
}

func TestPutDoesNotSucceedWithADownloadThatHasStalled(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	download := fixture.Must(os.Create(filepath.Join(src, "image")))
	defer download.Close()
	fixture.Must(download.WriteString("the first half"))
	reader := fixture.Must(os.Open(download.Name()))
	defer reader.Close()
	if fileid.WritersOf(reader) != fileid.HasWriters {
		t.Skip("this disk does not show writers")
	}
	if PutTree(t.Context(), alice, src, "/d", Options{}) == nil {
		t.Error("put has succeeded")
	}
	if _, _, err := UploadFile(t.Context(), alice, download.Name(), "/image", Options{}); !errors.Is(err, ErrChanged) || !strings.Contains(err.Error(), "--growing") {
		t.Error("the same file alone:", err)
	}
	must(t, PutTree(t.Context(), alice, src, "/d", Options{Growing: true}))
}
