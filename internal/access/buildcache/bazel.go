package buildcache

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// Bazel's keys end in a kind and a hash.
const (
	blobKind   = "cas" // a file, named by its own hash
	resultKind = "ac"  // an ActionResult of the Remote Execution API, which names blobs
)

// emptyHash is that of no bytes. Bazel does not store that blob.
const emptyHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// cutKind takes apart a key of the form [PREFIX/]KIND/HASH.
func cutKind(key, kind string) (prefix, hash string, found bool) {
	dir := path.Dir(key)
	return path.Dir(dir), path.Base(key), path.Base(dir) == kind
}

// CheckHash returns a reader that ends with ErrWrongHash in place of io.EOF, unless r's bytes have a SHA-256 hash, in hexadecimal.
func CheckHash(r io.Reader, want string) io.Reader {
	return &hashCheck{Reader: r, hash: sha256.New(), want: want}
}

type hashCheck struct {
	io.Reader
	hash hash.Hash
	want string
}

func (r *hashCheck) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.hash.Write(p[:n])
	if err == io.EOF && !strings.EqualFold(r.want, hex.EncodeToString(r.hash.Sum(nil))) {
		err = ErrWrongHash
	}
	return n, err
}

// The numbers of the fields that lead to blobs, each after the name of its message.
const (
	resultFiles       = 2
	resultDirectories = 3
	resultStdout      = 6
	resultStderr      = 8
	outputFileDigest  = 2
	outputTreeDigest  = 3
	treeRoot          = 1
	treeChildren      = 2
	directoryFiles    = 1
	fileNodeDigest    = 2
	digestHash        = 1
)

// blobsOfResult returns the hashes of an action's files, and of the Trees that list its directories.
// Other tools store what they like under such keys, and that names nothing.
func blobsOfResult(result []byte) (files, trees []string) {
	files = slices.Concat(
		stringsAt(result, resultFiles, outputFileDigest, digestHash),
		stringsAt(result, resultStdout, digestHash),
		stringsAt(result, resultStderr, digestHash))
	return files, stringsAt(result, resultDirectories, outputTreeDigest, digestHash)
}

func blobsOfTree(tree []byte) []string {
	return slices.Concat(
		stringsAt(tree, treeRoot, directoryFiles, fileNodeDigest, digestHash),
		stringsAt(tree, treeChildren, directoryFiles, fileNodeDigest, digestHash))
}

// stringsAt returns all values at a path of fields in a protocol buffer, or none if that is malformed.
func stringsAt(message []byte, fields ...protowire.Number) (values []string) {
	if len(fields) == 0 {
		return []string{string(message)}
	}
	for len(message) > 0 {
		field, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if field == fields[0] && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagLength:])
			values = append(values, stringsAt(value, fields[1:]...)...)
		}
		message = message[length:]
	}
	return values
}
