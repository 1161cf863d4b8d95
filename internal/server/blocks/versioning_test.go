package blocks

import (
	"crypto/rand"
	"net/url"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func TestAnS3BucketThatWouldOnlyGrowIsNoticed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, onS3(t))
	config := c.s3.Config
	config.Bucket = strings.ToLower(rand.Text())
	u, err := url.Parse(config.Endpoint)
	c.must(err)
	owner, err := minio.New(u.Host, &minio.Options{Creds: credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""), Secure: u.Scheme == "https"})
	c.must(err)
	c.must(owner.MakeBucket(c.ctx, config.Bucket, minio.MakeBucketOptions{}))
	b, err := bucket.New(config)
	c.must(err)
	want := func(grows bool, when string) {
		if b.KeepsDeleted(c.ctx) != grows {
			t.Errorf("%s, it is not %v that the bucket only grows", when, grows)
		}
	}
	expireUnder := func(prefix string) {
		c.must(owner.SetBucketLifecycle(c.ctx, config.Bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{{
			ID: "old", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: prefix},
			NoncurrentVersionExpiration: lifecycle.NoncurrentVersionExpiration{NoncurrentDays: 1},
		}}}))
	}
	want(false, "without versioning")
	c.must(owner.EnableVersioning(c.ctx, config.Bucket))
	want(true, "with versioning")
	expireUnder("other/")
	want(true, "with a rule for another prefix")
	expireUnder(config.Prefix)
	want(false, "with a rule")
}
