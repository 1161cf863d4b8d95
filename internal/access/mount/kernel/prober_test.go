//go:build linux

package kernel

import (
	"os"
	"testing"
)

func TestAProberRunsNoPartOfAName(t *testing.T) {
	p, err := startProber()
	if err != nil {
		t.Skip(err)
	}
	defer p.stop()
	made := t.TempDir() + "/made"
	for _, name := range []string{"' ]; : >" + made + "; [ '", "$(: >" + made + ")", "\n: >" + made + "\n", `\`, "'", "\x81'\x88"} {
		if err := p.stat("/"+name, false); err != nil {
			t.Fatalf("%q: %v", name, err)
		}
		if _, err := os.Stat(made); err == nil {
			t.Fatalf("%q was run", name)
		}
	}
}
