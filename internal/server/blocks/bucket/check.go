package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// The ways in which a configuration is found to be wrong.
var (
	ErrNoBucket    = errors.New("the store has no such bucket")
	ErrKeys        = errors.New("the store refuses the keys")
	ErrCertificate = errors.New("the store's certificate is not trusted")
	ErrRefused     = errors.New("the store refuses to list the bucket")
)

// Check returns one of those errors if waiting would not help. It writes nothing, and a store that is down or busy passes.
func (b *Bucket) Check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var err error
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key("trash", ""), MaxKeys: 1}) {
		err = object.Err
		break
	}
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w (%v)", ErrCertificate, untrusted.Err)
	}
	if errors.As(err, new(tls.RecordHeaderError)) || errors.Is(err, http.ErrSchemeMismatch) {
		return fmt.Errorf("%w (it does not speak https)", ErrRefused)
	}
	r := responseOf(err)
	timedOut := r.StatusCode == http.StatusRequestTimeout || r.Code == "RequestTimeout"
	switch {
	case r.StatusCode == 0, r.StatusCode >= http.StatusInternalServerError, timedOut, isThrottled(err):
		return nil
	case r.Code == minio.NoSuchBucket:
		return ErrNoBucket
	case r.StatusCode == http.StatusForbidden, strings.Contains(r.Code, "Token"):
		return fmt.Errorf("%w (%s)", ErrKeys, r.Code)
	}
	return fmt.Errorf("%w (%s: %.200q)", ErrRefused, r.Code, r.Message)
}

// KeepsDeleted reports whether the store says that the bucket has versioning, and no rule that
// expires the old versions of these keys. A sweep then frees nothing, and adds a copy of the garbage.
func (b *Bucket) KeepsDeleted(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	if versioning, err := b.client.GetBucketVersioning(ctx, b.name); err != nil || !versioning.Enabled() {
		return false
	}
	unlisted, err := b.unlisted(ctx)
	if err != nil {
		return true
	}
	rules, err := b.client.GetBucketLifecycle(ctx, b.name)
	return err != nil || !slices.ContainsFunc(rules.Rules, func(r lifecycle.Rule) bool {
		prefix := unlisted + r.Prefix + r.RuleFilter.Prefix + r.RuleFilter.And.Prefix // a rule has one of them at most
		coversAll := strings.HasPrefix(b.key("blocks", ""), prefix) && strings.HasPrefix(b.key("trash", ""), prefix)
		filter, expiry := r.RuleFilter, r.NoncurrentVersionExpiration
		byTag := !filter.Tag.IsEmpty() || len(filter.And.Tags) > 0
		bySize := max(filter.ObjectSizeLessThan, filter.ObjectSizeGreaterThan, filter.And.ObjectSizeLessThan, filter.And.ObjectSizeGreaterThan) > 0
		keepsNone := !expiry.IsDaysNull() && expiry.NewerNoncurrentVersions == 0
		return r.Status == "Enabled" && coversAll && !byTag && !bySize && keepsNone
	})
}
