package archive

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// The keys of a run's Epochs table are one of these letters and a number.
const (
	KeyEpoch = 'e' // number -> StoredEpoch; that before the run has only its header
	KeyTally = 'y' // the complement of a size -> Tally; there is one for the run's first state
)

// A ColdEpoch is an Epoch as a run has it.
type ColdEpoch epoch.Epoch

func (e *ColdEpoch) Code(c *codec.Coder) {
	e.Header.Code(c)
	epoch.CountedList(&e.Counted).Code(c)
	e.Pins.Code(c)
}

// A DroppedFile is a record of a run's Files table: an epoch replaced or removed a file with that content. A sweep
// reads these in place of the epochs, which are ten times as large.
type DroppedFile struct {
	Epoch   uint64
	Content format.Content
}

func (f *DroppedFile) Code(c *codec.Coder) {
	codec.Uint(c, &f.Epoch)
	f.Content.Code(c)
}

// DroppedFiles are one record of a run's Files table.
type DroppedFiles []DroppedFile

// FilesPerRecord bounds their number.
const FilesPerRecord = 256

func (fs *DroppedFiles) Code(c *codec.Coder) { codec.List(c, (*[]DroppedFile)(fs), FilesPerRecord) }
