package buildcache_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func hashOf(blob []byte) string { return fmt.Sprintf("%x", sha256.Sum256(blob)) }

// naming returns a protocol buffer that has a blob's Digest at a path of fields.
func naming(blob []byte, fields ...protowire.Number) []byte {
	message := []byte(hashOf(blob))
	for _, field := range slices.Backward(append(fields, 1)) {
		message = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), message)
	}
	return message
}

// putAction stores an action with a file, an empty file, a directory and a log, and returns its blobs.
func (c cache) putAction(url string) (blobs [][]byte) {
	file, inRoot, inChild, log := noise(1, 2<<20), noise(2, 100), noise(3, 100), noise(4, 100)
	tree := slices.Concat(naming(inRoot, 1, 1, 2), naming(inChild, 2, 1, 2))
	blobs = [][]byte{file, tree, inRoot, inChild, log}
	for _, blob := range blobs {
		c.expect(200, "PUT", url+"/cas/"+hashOf(blob), "", blob)
	}
	c.expect(200, "PUT", url+"/ac/action", "", slices.Concat(naming(file, 2, 2), naming(nil, 2, 2), naming(tree, 3, 3), naming(log, 8)))
	return blobs
}

func TestAnActionThatLacksAnOutputIsAMiss(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	bob := c.serve("bob", time.Minute).URL + "/prefix"
	for _, blob := range c.putAction(bob) {
		c.expect(200, "GET", bob+"/ac/action", "", nil)
		c.expect(200, "DELETE", bob+"/cas/"+hashOf(blob), "", nil)
		c.expect(404, "GET", bob+"/ac/action", "", nil)
		c.expect(200, "PUT", bob+"/cas/"+hashOf(blob), "", blob)
	}
	c.expect(200, "PUT", bob+"/ac/of-ccache", "", append([]byte{0xcc, 0xac}, noise(1, 1000)...))
	c.expect(200, "GET", bob+"/ac/of-ccache", "", nil)
}

func TestEvictionTakesNoOutputFromARunningBuild(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	blobs := c.putAction(c.serve("bob", time.Minute).URL)
	carol := c.serve("carol", time.Minute).URL
	c.expect(200, "GET", carol+"/ac/action", "", nil)

	c.ok(buildcache.SetMaxSize(t.Context(), c.Client("bob"), "/cache", 1))
	if usage := fixture.Must(buildcache.Trim(t.Context(), c.Client("bob"), "/cache", func() {})); usage.Entries > 0 {
		t.Fatalf("%d entries are left", usage.Entries)
	}
	c.expect(404, "GET", carol+"/ac/action", "", nil)
	for _, blob := range blobs {
		if !bytes.Equal(c.expect(200, "GET", carol+"/cas/"+hashOf(blob), "", nil), blob) {
			t.Error("read other bytes")
		}
	}
}
