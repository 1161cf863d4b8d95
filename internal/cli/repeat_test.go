package cli

import (
	"cmp"
	"io"
	"strings"
	"testing"
)

func TestARepeatedOutputIsTheLastRunsOrAnError(t *testing.T) {
	for last, isGood := range map[string]bool{"one two": true, "one t": true, "one three": true, "one": false, "uno two": false, "": false} {
		var got strings.Builder
		r := &repeatedOutput{out: &got}
		for _, cutShort := range []string{"on", "o", "one t"} {
			io.WriteString(r, cutShort)
			r.rewind()
		}
		var err error
		for word := range strings.SplitAfterSeq(last, " ") {
			if _, failure := io.WriteString(r, word); err == nil {
				err = failure
			}
		}
		if err = cmp.Or(err, r.end()); (err == nil) != isGood || isGood && got.String() != last {
			t.Errorf("%q was printed as %q: %v", last, &got, err)
		}
	}
}
