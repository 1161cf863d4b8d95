package ledger_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func TestALaterFormatOfPebbleIsRefusedAndNotTakenForDamage(t *testing.T) {
	o := store.Options{Dir: t.TempDir()}
	fx.Must(ledger.Open(o, &team.Genesis)).Close()
	marker := fx.Must(filepath.Glob(o.Dir + "/marker.format-version.*"))[0]
	released, isReleased := strings.CutSuffix(marker, ".024")
	if !isReleased {
		t.Fatalf("earlier programs cannot open a ledger with %s", marker)
	}
	fx.Must(0, os.Rename(marker, released+".025"))
	before := fx.Must(filepath.Glob(o.Dir + "/*"))

	_, err := ledger.Open(o, &team.Genesis)
	if err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "version 25 of Pebble's format") {
		t.Errorf("got %v", err)
	}
	if after := fx.Must(filepath.Glob(o.Dir + "/*")); !slices.Equal(before, after) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}
