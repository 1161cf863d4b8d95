package campaign

import (
	"context"
	"fmt"
	"net/url"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// newBucket makes a bucket for one cluster, if there is a store. The nodes get
// small caches, so that old files are read from the store itself.
func newBucket(ctx context.Context, store string) (*blocks.S3Config, error) {
	u, err := url.Parse(store)
	if store == "" || err != nil {
		return nil, err
	}
	c := bucket.Config{Endpoint: u.Scheme + "://" + u.Host, Bucket: fmt.Sprint("campaign-", unique()), AccessKey: u.User.Username()}
	c.SecretKey, _ = u.User.Password()
	client, err := minio.New(u.Host, &minio.Options{Creds: credentials.NewStaticV4(c.AccessKey, c.SecretKey, ""), Secure: u.Scheme == "https"})
	if err != nil {
		return nil, err
	}
	if err := client.MakeBucket(ctx, c.Bucket, minio.MakeBucketOptions{}); err != nil {
		return nil, err
	}
	return &blocks.S3Config{Config: c, CacheBytes: 1 << 20}, client.EnableVersioning(ctx, c.Bucket)
}
