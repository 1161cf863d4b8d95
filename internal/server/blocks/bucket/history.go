package bucket

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// A Record says whose blocks the bucket holds: those of a file system, as of a
// head of its history. Only a node whose own history holds that head knows which are live.
type Record struct {
	FS   format.Hash
	Head format.Head
	// Cluster tells a restored copy from its original, whose history it holds.
	Cluster uint64
}

// The size is padded, so that a listing meets a record before the one that replaces it.
const recordFormat = "%x/%020d-%x"

// RecordKey returns the key of a record's object.
func (b *Bucket) RecordKey(r Record) string {
	key := b.key("history", fmt.Sprintf(recordFormat, r.FS[:], r.Head.Size, r.Head.Root[:]))
	if r.Cluster != 0 {
		key += "." + strconv.FormatUint(r.Cluster, 16)
	}
	return key
}

// AddRecord stores a record beside the others. It adds no version to one that is there, as an idle node repeats its record for ever.
func (b *Bucket) AddRecord(ctx context.Context, r Record) error {
	if _, err := b.stat(ctx, b.RecordKey(r)); !errors.Is(err, blockrpc.ErrMissing) {
		return err
	}
	return b.write(ctx, b.RecordKey(r), nil, nil)
}

// RemoveRecord deletes a record, which a later one of the same history must have replaced.
func (b *Bucket) RemoveRecord(ctx context.Context, r Record) error {
	return b.remove(ctx, b.RecordKey(r))
}

// Records lists the records. It fails if one cannot be understood.
func (b *Bucket) Records(ctx context.Context) (records []Record, err error) {
	folder := b.key("history", "")
	err = b.list(ctx, folder, func(o minio.ObjectInfo) error {
		var r Record
		var fs, root []byte
		name, cluster, hasCluster := strings.Cut(strings.TrimPrefix(o.Key, folder), ".")
		_, err := fmt.Sscanf(name, recordFormat, &fs, &r.Head.Size, &root)
		if err == nil && hasCluster {
			r.Cluster, err = strconv.ParseUint(cluster, 16, 64)
		}
		if err != nil || len(fs) != len(r.FS) || len(root) != len(r.Head.Root) {
			return fmt.Errorf("the object %q is no record of a history that this program can read", o.Key)
		}
		r.FS = format.Hash(fs)
		r.Head.Root = format.Hash(root)
		records = append(records, r)
		return nil
	})
	return records, err
}
