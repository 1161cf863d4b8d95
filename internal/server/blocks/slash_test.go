package blocks

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// See journal/bugs/a-leading-slash-blinded-listings-on-minio.md.
func TestAnS3PrefixMayStartWithASlash(t *testing.T) {
	t.Parallel()
	inMemory := func(c *cluster) {
		_, config := memorys3.Start(c)
		config.Prefix = "team"
		c.s3 = &S3Config{Config: config}
	}
	var likeMinIO gate
	likeMinIO.Store(new(func(r *http.Request) bool {
		r.URL.Path = strings.ReplaceAll(r.URL.Path, "//", "/")
		r.Header.Set("X-Amz-Copy-Source", strings.ReplaceAll(r.Header.Get("X-Amz-Copy-Source"), "//", "/"))
		return true
	}))
	withSlash := func(c *cluster) { c.s3.Prefix = "/" + c.s3.Prefix }
	t.Run("kept", func(t *testing.T) { wantListingsToWork(newCluster(t, 1, inMemory, withSlash)) })
	t.Run("dropped", func(t *testing.T) { wantListingsToWork(newCluster(t, 1, inMemory, withSlash, through(&likeMinIO))) })
	t.Run("real", func(t *testing.T) { wantListingsToWork(newCluster(t, 1, onS3(t), withSlash)) })
}

func wantListingsToWork(c *cluster) {
	n := c.nodes[0]
	blocks, names := someBlocks(2, 100)
	c.must(n.Put(c.ctx, blocks))
	c.must(n.Sweep(c.ctx, func(h format.Hash) bool { return h == names[0] }, time.Now().Add(time.Hour)))
	c.wantStored(n, blocks[:1])
	if has, err := n.remote.Has(c.ctx, names[1]); has || err != nil {
		c.Errorf("the garbage stays: %v", err)
	}
	c.must(n.remote.AddRecord(c.ctx, bucket.Record{Cluster: 1}))
	if records, err := n.remote.Records(c.ctx); len(records) != 1 {
		c.Errorf("the bucket's owners are %v: %v", records, err)
	}
}

func TestAPrefixWithASlashListsNothingOfTheOneWithout(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	config.Prefix = "team"
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, _ := someBlocks(1, 100)
	c.must(c.nodes[0].Put(c.ctx, blocks))
	config.Prefix = "/team"
	neighbour, err := bucket.New(config)
	c.must(err)
	c.must(neighbour.Blocks(c.ctx, func(format.Hash) { t.Error("it lists the other cluster's block") }))
}
