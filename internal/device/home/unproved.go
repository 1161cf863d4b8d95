package home

import (
	"errors"
	"io/fs"
	"math"
	"os"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const unprovedFile = "unproved-receipts"

type receiptList []format.Receipt

func (l *receiptList) Code(c *codec.Coder) { codec.List(c, (*[]format.Receipt)(l), math.MaxInt32) }

// Unproved returns the receipts that a listener has taken, and that the servers have yet to prove.
func (d Dir) Unproved() ([]format.Receipt, error) {
	data, err := os.ReadFile(d.path(unprovedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var receipts receiptList
	if err := codec.Decode(data, &receipts); err != nil {
		return nil, d.broken(unprovedFile, "delete it")
	}
	return receipts, nil
}

// SetUnproved replaces them.
func (d Dir) SetUnproved(receipts []format.Receipt) error {
	if len(receipts) == 0 {
		return os.RemoveAll(d.path(unprovedFile))
	}
	return durable.WriteFile(d.path(unprovedFile), codec.Encode((*receiptList)(&receipts)))
}
