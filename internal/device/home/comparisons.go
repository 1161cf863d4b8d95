package home

import (
	"os"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A Comparison records the verdict on a note. No check rests on it.
type Comparison struct {
	Author  format.PublicKey
	Head    format.Head
	Verdict uint8
	Time    int64 // Unix seconds
	// ReceiptSize is 0 in the record of an earlier release.
	ReceiptSize uint64
}

func (r *Comparison) Code(c *codec.Coder) {
	r.Author.Code(c)
	r.Head.Code(c)
	codec.Uint(c, &r.Verdict)
	codec.Int(c, &r.Time)
}

func codeComparisons(all *[]Comparison) codec.Func {
	return func(c *codec.Coder) {
		codec.List(c, all, format.MaxDevices)
		for i := 0; i < len(*all) && c.More(true); i++ {
			codec.Uint(c, &(*all)[i].ReceiptSize)
		}
	}
}

// Comparisons returns the record, or nothing if it is missing or damaged.
func (d Dir) Comparisons() (all []Comparison) {
	data, err := os.ReadFile(d.path("comparisons"))
	if err != nil || codec.Decode(data, codeComparisons(&all)) != nil {
		return nil
	}
	return all
}

// SetComparisons replaces the record.
func (d Dir) SetComparisons(all []Comparison) error {
	return durable.WriteFile(d.path("comparisons"), codec.Encode(codeComparisons(&all)))
}
