package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlyAnAdministratorPurgesAndNobodyWritesThoseContentsAgain(t *testing.T) {
	w := newQuotaWorld(t)
	write := fx.Write("f", 1)
	write.Content.Levels = 1
	write.Content.Root = format.Hash{2}
	purge := format.Edits{Purged: []format.Hash{{3}, write.Content.Root}}
	w.expect(format.Denied, w.amendSpace(1, purge))
	w.expect(format.OK, w.update(1, write))
	w.expect(format.OK, w.amendSpace(0, purge))
	w.expect(format.OK, w.amendSpace(0, format.Edits{Purged: []format.Hash{{1}}}))
	w.expect(format.Purged, w.update(1, write))
	w.expect(format.Invalid, w.amendSpace(0, format.Edits{Purged: []format.Hash{{}}})) // every directory has that root
}

func TestABarLastsUntilTheNextAmendment(t *testing.T) {
	w := newQuotaWorld(t)
	write := fx.Write("f", 1)
	write.Content.Levels = 1
	write.Content.Root = format.Hash{2}
	bar := format.Edits{Barred: []format.Hash{{3}, write.Content.Root}}
	w.expect(format.Denied, w.amendSpace(1, bar))
	w.expect(format.OK, w.amendSpace(0, bar))
	w.expect(format.Barred, w.update(1, write))
	w.expect(format.OK, w.amendSpace(0, format.Edits{}))
	w.expect(format.OK, w.update(1, write))
	w.expect(format.Invalid, w.amendSpace(0, format.Edits{Barred: []format.Hash{{}}}))
}
