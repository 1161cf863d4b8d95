// Package sundr measures what a client must receive and check in order to learn
// where every user stands: in SUNDR's plain scheme, and in Forkguard's.
//
//	go test ./bench/sundr -bench .
//
// Paths through the file tree are left out, as both need them. "one" is the
// best case, in which one other user has acted since the client's last
// operation; in "all" every user has, as at the peak after a few seconds.
package sundr

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

func eachCase(b *testing.B, run func(b *testing.B, users, active int)) {
	for _, users := range []int{100, 1000, 4000} {
		b.Run(fmt.Sprintf("users=%d/one", users), func(b *testing.B) { run(b, users, 1) })
		b.Run(fmt.Sprintf("users=%d/all", users), func(b *testing.B) { run(b, users, users) })
	}
}

func keyOf(user int) format.PrivateKey {
	return format.NewPrivateKey([32]byte{byte(user), byte(user >> 8)})
}

// A vector has a counter for each user.
type vector []uint32

func (v vector) covers(old vector) bool {
	for user, counter := range old {
		if counter > v[user] {
			return false
		}
	}
	return true
}

func ones(users int) vector { return slices.Repeat(vector{1}, users) }

// A structure is a user's signed root hash and whole vector. It has four bytes
// a user, the least that a counter needs, and no names.
type structure struct {
	key       format.PublicKey // not sent
	body      []byte
	signature format.Signature
}

func claim(body []byte) format.Claim {
	return format.StructureClaim(format.Hash{}, format.BlockHash(body))
}

func sign(key format.PrivateKey, v vector) structure {
	body, _ := binary.Append(make([]byte, len(format.Hash{})), binary.LittleEndian, []uint32(v))
	return structure{key.Public(), body, key.Sign(claim(body))}
}

// ordered checks the signatures, in one batch, and that the vectors are totally
// ordered from own upwards.
func ordered(own vector, received []structure) bool {
	type summed struct {
		vector
		sum int
	}
	var batch format.SignatureBatch
	vectors := make([]summed, len(received))
	for i, s := range received {
		batch.Add(s.key, claim(s.body), s.signature)
		v := summed{vector: make(vector, len(own))}
		for user := range v.vector {
			v.vector[user] = binary.LittleEndian.Uint32(s.body[len(format.Hash{})+4*user:])
			v.sum += int(v.vector[user])
		}
		vectors[i] = v
	}
	slices.SortFunc(vectors, func(a, b summed) int { return cmp.Compare(a.sum, b.sum) })
	for _, v := range vectors {
		if !v.covers(own) {
			return false
		}
		own = v.vector
	}
	return batch.Valid()
}

// The client fetches only the structures that changed, and sends its own.
func BenchmarkSUNDR(b *testing.B) {
	eachCase(b, func(b *testing.B, users, active int) {
		own, v := ones(users), ones(users)
		var received []structure
		for user := range active {
			v[user]++
			received = append(received, sign(keyOf(user), v))
		}
		for b.Loop() {
			if !ordered(own, received) {
				b.Fatal("rejected")
			}
		}
		b.ReportMetric(float64((active+1)*(len(received[0].body)+len(format.Signature{}))), "wire-bytes")
	})
}

// The client gets the vector's delta and a head, which a node signed and two
// users vouch for, and sends a structure that holds hashes.
func BenchmarkForkguard(b *testing.B) {
	eachCase(b, func(b *testing.B, users, active int) {
		own, delta := format.VectorOf(ones(users)...), format.VectorOf(ones(active)...).Delta()
		v, _ := own.Plus(delta)
		const epochs = 1<<20 - 1 // the size with the longest proof
		head := format.Checkpoint{
			Before: format.Frontier{Size: epochs, Peaks: make([]format.Hash, 20)},
			Header: format.Header{Number: epochs, Vector: v.Hash()},
		}
		key := keyOf(0)
		vouch := format.Vouch{Size: epochs + 1}
		vouch.Signature = key.Sign(vouch.Claim(format.Hash{}, head.Head().Root))
		head.Signature = key.Sign(head.Head().Claim(format.Hash{}, 0))
		for b.Loop() {
			v, err := own.Plus(delta)
			h := head.Head()
			good := err == nil && v.Hash() == head.Header.Vector && key.Public().Signed(h.Claim(format.Hash{}, 0), head.Signature)
			for range 2 {
				good = good && key.Public().Signed(vouch.Claim(format.Hash{}, h.Root), vouch.Signature)
			}
			if !good {
				b.Fatal("rejected")
			}
		}
		sent := format.Structure{Counter: 1, View: head.Head()}
		b.ReportMetric(float64(len(delta)+len(codec.Encode(&head))+2*len(codec.Encode(&vouch))+len(codec.Encode(&sent))), "wire-bytes")
	})
}
