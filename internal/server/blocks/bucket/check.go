package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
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
