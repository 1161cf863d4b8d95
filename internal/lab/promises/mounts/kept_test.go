//go:build linux

package main

import (
	"testing"
	"time"
)

func TestALossExcusesOnlyWhatItMakesFail(t *testing.T) {
	const second = moment(time.Second)
	loss := keptChanges{at: 10 * second, heard: 20 * second, copies: map[string]string{"a/dir/f": ""}, told: map[string]bool{}}
	j := &judge{kept: map[string][]keptChanges{"m": {loss}}}
	for _, c := range []struct {
		at          moment
		path, error string
		want        bool
	}{
		{5, "a/dir/f", "write: EIO", false},
		{15, "a/dir/f", "write: EIO", true},
		{15, "a/dir", "fsync: EIO", true},
		{15, "a/dir/f2", "close: EIO", false},
		{15, "b", "rename: EIO", true},
		{15, "b", "fsync: EIO", true},
		{16, "b", "fsync: EIO", false},
		{25, "a/dir/f", "write: EIO", false},
		{25, "b", "rename: EIO", false},
	} {
		e := event{Machine: "m", Worker: "w", Path: c.path, Error: c.error, Start: c.at * second, End: c.at*second + 1}
		if j.reportsLoss(e) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
