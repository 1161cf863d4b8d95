package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestALogIsSavedAsItOnceWasAndADatabaseThatGrowsIsNotTorn(t *testing.T) {
	faketime.Test(t, testALogIsSavedAsItOnceWasAndADatabaseThatGrowsIsNotTorn)
}

func testALogIsSavedAsItOnceWasAndADatabaseThatGrowsIsNotTorn(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	local := filepath.Join(src, "log")
	f := fixture.Must(os.Create(local))
	defer f.Close()
	const line = "something has happened\n"
	grow := func() { fixture.Must(f.WriteString(line)) }
	fixture.Must(f.WriteString(strings.Repeat(line, 200_000)))

	appender := &meddler{act: grow}
	must(t, PutTree(t.Context(), alice, src, "/d", Options{Observer: appender, Growing: true}))
	saved, _, err := alice.ReadFile(t.Context(), "/d/log")
	if err != nil || len(saved) < 200_000*len(line) || len(saved)%len(line) != 0 || !bytes.HasPrefix(fixture.Must(os.ReadFile(local)), saved) {
		t.Fatalf("%d bytes are saved: %v", len(saved), err)
	}
	if len(appender.skipped) != 1 || !strings.Contains(appender.skipped[0], fmt.Sprintf("first %d bytes", len(saved))) {
		t.Errorf("it says %q", appender.skipped)
	}

	commits := 0
	database := &meddler{act: func() {
		commits++
		fixture.Must(f.WriteAt(fmt.Append(nil, commits), 4<<20)) // ahead of the reader
		grow()
	}}
	if _, _, err := UploadFile(t.Context(), alice, local, "/database", Options{Observer: database, Growing: true}); !errors.Is(err, ErrChanged) {
		t.Error("a file that is rewritten as it grows:", err)
	}
}
