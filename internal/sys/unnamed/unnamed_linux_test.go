package unnamed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
)

func TestFilesShowOnlyOnceTheyAreLinked(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	dir, err := OpenDir(root, ".")
	if err != nil {
		t.Skip("this disk has no files without names")
	}
	defer dir.Close()
	files := make([]File, 16)
	for i := range files {
		if files[i], err = dir.Create("new", 0o600); err != nil {
			t.Fatal(err)
		}
		defer files[i].Close()
		fmt.Fprint(files[i], i)
	}
	failures, ok := syncTogether(files)
	if err := errors.Join(append(failures, Sync(files[:2], 2)...)...); !ok || err != nil {
		t.Fatal(ok, err)
	}
	if entries, _ := fs.ReadDir(root.FS(), "."); len(entries) > 0 {
		t.Errorf("the folder shows %v", entries)
	}
	if err := files[1].Link("name"); err != nil {
		t.Fatal(err)
	}
	if err := files[2].Link("name"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a name that is taken: %v", err)
	}
	if text, err := root.ReadFile("name"); string(text) != "1" {
		t.Errorf("the file holds %q: %v", text, err)
	}
}
