// Package format defines everything that Forkguard hashes or signs. It knows
// no network, disk or clock. spec/protocol.md describes the same layouts.
package format

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A Domain is the first byte of every hashed or signed message, so that no
// message of one kind can pass for another.
type Domain byte

const (
	DomainListLeaf   Domain = iota // RFC 6962 fixes these two
	DomainListBranch               //
	DomainTrieBranch
	DomainTrieLeaf
	DomainTrieValue
	DomainBlock
	DomainVector
	DomainStructure
	DomainHead
	DomainVouch
	DomainAmendment
	DomainNote
	DomainLink
	DomainKeyCheck
	DomainProbe
	DomainRecord
	DomainChanges
	DomainRequest
	DomainPolicy
	DomainGrants
	_ // was that of nodes' certificates
	DomainCharter
	_ // set aside with the charter
	DomainHeader
	DomainTicket
	DomainPage
	DomainToken
	DomainJob
	DomainRoster
	DomainPinChanges
	DomainSegment
	DomainSegmentTable
	DomainEpoch
)

// A Hash is a SHA-256 digest.
type Hash [32]byte

func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }
func (h Hash) String() string       { return hex.EncodeToString(h[:]) }

// Sum hashes data in a domain.
func Sum(d Domain, data []byte) (sum Hash) {
	var small [256]byte
	if len(data) < len(small) {
		small[0] = byte(d)
		return sha256.Sum256(small[:1+copy(small[1:], data)])
	}
	h := sha256.New()
	h.Write([]byte{byte(d)})
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

// SumOf hashes the encoding of v in a domain.
func SumOf(d Domain, v codec.Value) Hash { return sumCoded(d, v.Code) }

// sumCoded hashes what code writes, and allocates nothing.
func sumCoded(d Domain, code func(*codec.Coder)) (h Hash) {
	codec.BorrowFunc([]byte{byte(d)}, code, func(b []byte) { h = sha256.Sum256(b) })
	return h
}

// SumPair hashes two hashes in a domain. Tries and histories do little else, and a quarter of sha256.Sum256 would
// go to padding. So the message is padded here, and the sum is read from the saved state, whose layout package hash keeps stable.
func SumPair(d Domain, left, right *Hash) Hash {
	const size = 1 + 2*len(Hash{})
	var padded [2 * sha256.BlockSize]byte
	padded[0] = byte(d)
	*(*Hash)(padded[1:]) = *left
	*(*Hash)(padded[1+len(left):]) = *right
	padded[size] = 0x80
	binary.BigEndian.PutUint16(padded[len(padded)-2:], uint16(8*size))
	h := sha256.New()
	h.Write(padded[:])
	state, _ := h.(encoding.BinaryAppender).AppendBinary(padded[:0])
	return Hash(state[len("sha\x03"):])
}

// MaxBlock is the size of the largest block.
const MaxBlock = 4<<20 + 1024

// BlockHash returns the name of a block. That of a segmented one is the hash of its table.
func BlockHash(block []byte) Hash {
	if whole, ok := wholeExcerpt(block); ok && whole.Table.holdsAll(0, whole.Data) {
		return whole.Table.Name()
	}
	return Sum(DomainBlock, block)
}

type (
	// A PublicKey identifies a device or a node. It is an Ed25519 key.
	PublicKey [32]byte
	// A Signature is an Ed25519 signature.
	Signature [64]byte
	// A PrivateKey signs for a device or a node.
	PrivateKey struct{ key ed25519.PrivateKey }
)

func (k *PublicKey) Code(c *codec.Coder) { c.Fixed(k[:]) }
func (k PublicKey) String() string       { return hex.EncodeToString(k[:]) }
func (s *Signature) Code(c *codec.Coder) { c.Fixed(s[:]) }

// NewPrivateKey expands 32 secret random bytes into a key.
func NewPrivateKey(seed [32]byte) PrivateKey {
	return PrivateKey{ed25519.NewKeyFromSeed(seed[:])}
}

// Seed returns the secret that k was made from.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// Public returns the key that checks k's signatures.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// A Claim is what a signature covers: a digest, its domain, and the file
// system that it is about.
type Claim struct {
	Domain Domain
	FS     Hash
	Digest Hash
}

const (
	claimPrefix = "forkguard1" // keeps claims apart from TLS, which uses the same keys
	claimBytes  = len(claimPrefix) + 1 + 2*len(Hash{})
)

func (c Claim) bytes() []byte {
	b := append(make([]byte, 0, claimBytes), claimPrefix...)
	return append(append(append(b, byte(c.Domain)), c.FS[:]...), c.Digest[:]...)
}

var signaturesMade, signaturesChecked atomic.Uint64

// SignatureCounts returns how many signatures this process has made and checked.
func SignatureCounts() (made, checked uint64) { return signaturesMade.Load(), signaturesChecked.Load() }

// Sign signs a claim.
func (k PrivateKey) Sign(c Claim) Signature {
	signaturesMade.Add(1)
	return Signature(ed25519.Sign(k.key, c.bytes()))
}

// ZIP 215 makes single and batch checks agree, so that a crafted signature
// cannot split honest parties.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Signed reports whether sig is k's signature of the claim.
func (k PublicKey) Signed(c Claim, sig Signature) bool {
	return k.signed(frequentKeys.find(k), c, &sig)
}

// signed takes what the cache has of k, or nil. A signature that its table does not confirm is left to the plain check.
func (k PublicKey) signed(known *cachedKey, c Claim, sig *Signature) bool {
	signaturesChecked.Add(1)
	if known != nil && known.table.Load() != nil && known.solves(c, sig) {
		return true
	}
	return ed25519.VerifyWithOptions(k[:], c.bytes(), sig[:], zip215)
}
