package format_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

func TestANodeHasOneEncodingAndKeepsItsOldOneWithoutAZone(t *testing.T) {
	start := slices.Concat([]byte{7}, make([]byte, 32), []byte("\x03h:1"))
	for end, zone := range map[string]format.FailureZone{"\x01": "", "\x81\x02\x04east": "east"} {
		encoded := append(slices.Clone(start), end...)
		want := format.Node{ID: 7, Addr: "h:1", State: format.NodeDraining, FailureZone: zone}
		got := format.Node{FailureZone: "stale"}
		if err := codec.Decode(encoded, &got); err != nil || got != want || !bytes.Equal(codec.Encode(&want), encoded) {
			t.Errorf("%x gives %+v, %v", end, got, err)
		}
	}
	for _, end := range []string{"\x81\x02\x00", "\x81\x04", "\x81\x06\x01a"} {
		if codec.Decode(append(slices.Clone(start), end...), new(format.Node)) == nil {
			t.Errorf("%x is decoded", end)
		}
	}
}

func TestNamesOfFailureZones(t *testing.T) {
	for name, isGood := range map[string]bool{
		"0": true, "eu-west-1a": true, "rack_7.b": true, strings.Repeat("a", 63): true,
		"": false, "East": false, "-a": false, "a b": false, "a/b": false, "a=b": false, "a\n": false, strings.Repeat("a", 64): false,
	} {
		if err := format.FailureZone(name).Check(); (err == nil) != isGood {
			t.Errorf("%q: %v", name, err)
		}
	}
}
