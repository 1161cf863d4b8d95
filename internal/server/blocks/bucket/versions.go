package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// ErrUnversioned means that a delete could hit a block that has been saved again since it was sent.
var ErrUnversioned = errors.New("the bucket's versioning is off or suspended, so nothing is freed there; turn versioning on")

// nullVersion is the ID that all writes of a key share while there is no versioning.
const nullVersion = "null"

// isOwnVersion reports whether an ID names one write.
func isOwnVersion(id string) bool { return id != "" && id != nullVersion }

// isNullMarker holds for what a plain delete leaves while versioning is suspended. Such a marker must stay:
// MinIO takes a delete of it for a new one, which hides all other versions.
func isNullMarker(v minio.ObjectInfo) bool { return v.IsDeleteMarker && v.VersionID == nullVersion }

// An object is the versions of one key, newest first. Some may be delete markers.
type object []minio.ObjectInfo

func (o object) current() minio.ObjectInfo { return o[0] }

func (o object) isHidden() bool { return o.current().IsDeleteMarker }

// listVersions visits the keys that start with prefix, in order, those that are hidden too.
func (b *Bucket) listVersions(ctx context.Context, prefix string, visit func(object) error) error {
	unlisted, err := b.unlisted(ctx)
	if err != nil {
		return err
	}
	prefix = strings.TrimPrefix(prefix, unlisted)
	for after, isLast := "", false; !isLast; {
		var page []object
		err := b.do(ctx, func(ctx context.Context) (err error) {
			page, isLast, err = b.versionsAfter(ctx, prefix, after)
			return err
		})
		if err != nil {
			return fmt.Errorf("listing versions (s3:ListBucketVersions): %w", err)
		}
		for _, o := range page {
			after = o.current().Key
			for i := range o {
				o[i].Key = unlisted + after
			}
			if err := visit(o); err != nil {
				return err
			}
		}
	}
	return nil
}

// versionsAfter returns about a page of versions, and splits no key.
func (b *Bucket) versionsAfter(ctx context.Context, prefix, after string) (page []object, isLast bool, err error) {
	const pageVersions = pageSize * 9 / 10 // so that one request mostly shows where the last key ends
	options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true, StartAfter: after, MaxKeys: pageSize}
	count := 0
	for v := range b.client.ListObjectsIter(ctx, b.name, options) {
		last := len(page) - 1
		switch {
		case v.Err != nil:
			return nil, false, v.Err
		case v.Key == after: // some stores start at that key
			continue
		case last >= 0 && v.Key == page[last].current().Key:
			page[last] = append(page[last], v)
		case count >= pageVersions:
			return page, false, nil
		default:
			page = append(page, object{v})
		}
		count++
	}
	return page, true, ctx.Err() // a listing that is cut short ends without a word
}

// removeVersions deletes the oldest first, so that none becomes current again.
func (b *Bucket) removeVersions(ctx context.Context, versions ...minio.ObjectInfo) error {
	for _, v := range slices.Backward(versions) {
		if v.VersionID == "" {
			return ErrUnversioned
		}
		if isNullMarker(v) {
			continue
		}
		if err := b.do(ctx, b.deletion(v.Key, v.VersionID)); unlessGone(err) != nil {
			return fmt.Errorf("deleting a version (s3:DeleteObjectVersion): %w", err)
		}
	}
	return nil
}

func (b *Bucket) deletion(key, version string) func(context.Context) error {
	return func(ctx context.Context) error {
		return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{VersionID: version})
	}
}

// remove deletes a key that nobody will need again, with or without versioning. Where it can, it leaves no delete marker.
func (b *Bucket) remove(ctx context.Context, key string) error {
	for removed := ""; ; {
		info, err := b.stat(ctx, key)
		if err != nil {
			return unlessGone(err)
		}
		version := cmp.Or(info.VersionID, nullVersion)
		if version == removed || b.do(ctx, b.deletion(key, version)) != nil { // the keys, or the store, may not know versions
			return unlessGone(b.do(ctx, b.deletion(key, "")))
		}
		removed = version
	}
}

// Examine fails unless a sweep can delete safely. It returns how far the store's clock is ahead
// of this node's. That errs low, which makes objects look newer than they are.
//
// It goes by what becomes of a new object, since a store may leave a prefix out of the bucket's versioning.
func (b *Bucket) Examine(ctx context.Context, node format.NodeID) (skew time.Duration, err error) {
	key := b.key("clock", fmt.Sprint(node, "/", rand.Text()))
	err = b.write(ctx, key, nil, nil)
	if errors.Is(err, blockrpc.ErrFull) {
		return b.examineFull(ctx)
	}
	if err != nil {
		return 0, err
	}
	written := time.Now()
	info, err := b.stat(ctx, key)
	if err != nil {
		return 0, err
	}
	if !isOwnVersion(info.VersionID) {
		return 0, cmp.Or(b.remove(ctx, key), ErrUnversioned)
	}
	return info.LastModified.Sub(written), b.removeVersions(ctx, info)
}

// examineFull is Examine for a store that takes no new object.
func (b *Bucket) examineFull(ctx context.Context) (skew time.Duration, err error) {
	versioning, err := b.versioning(ctx)
	if err != nil {
		return 0, err
	}
	if !versioning.Enabled() {
		return 0, ErrUnversioned
	}
	err = b.do(ctx, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, b.client.EndpointURL().String(), nil)
		if err != nil {
			return err
		}
		response, err := b.transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		date, err := http.ParseTime(response.Header.Get("Date")) // even a refusal has one
		skew = time.Until(date)
		return err
	})
	return skew, err
}

// versioning returns the bucket's setting, which is empty if it has never had any.
func (b *Bucket) versioning(ctx context.Context) (setting minio.BucketVersioningConfiguration, err error) {
	err = b.do(ctx, func(ctx context.Context) (err error) {
		setting, err = b.client.GetBucketVersioning(ctx, b.name)
		if status := responseOf(err).StatusCode; status == http.StatusMethodNotAllowed || status == http.StatusNotImplemented {
			return nil
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("reading the bucket's versioning (s3:GetBucketVersioning): %w", err)
	}
	return setting, err
}
