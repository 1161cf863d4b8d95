package main

import (
	"strings"
	"testing"
)

func TestOnlyFailuresAreShown(t *testing.T) {
	const passing = `{"Action":"output","Package":"p","Test":"TestGood","Output":"chatter\n"}
{"Action":"pass","Package":"p","Test":"TestGood","Elapsed":2}
`
	const spoke = `{"Action":"output","Package":"p","Test":"TestBad","Output":"the reason\n"}
`
	for name, c := range map[string]struct {
		events, want string
		passes       bool
	}{
		"a pass":        {`{"Action":"pass","Package":"p"}`, "1 passed, 0 failed, 0 skipped", true},
		"a failed test": {spoke + `{"Action":"fail","Package":"p","Test":"TestBad"}`, "the reason", false},
		"a panic":       {spoke + `{"Action":"fail","Package":"p"}`, "the reason", false},
		"a failed build": {`{"Action":"build-output","Output":"undefined: x\n"}
{"Action":"fail","Package":"q"}`, "undefined: x", false},
	} {
		var out strings.Builder
		passed := summarize(strings.NewReader(passing+c.events), &out)
		if got := out.String(); passed != c.passes || !strings.Contains(got, c.want) || strings.Contains(got, "chatter") {
			t.Errorf("%s: passed is %v, with the output:\n%s", name, passed, got)
		}
	}
}
