package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	// A torn write leaves zeros: a whole sector of them, or some at the record's end.
	sectorSize = 512
	tornTail   = 16
	// maxMended keeps the chance that garbage looks like one flipped bit to 1 in 8,000.
	maxMended = 64 << 10
)

// unflip makes the bad record at the start of data whole, in place, if one flipped bit is all that is wrong with it.
// See journal/bugs/a-flipped-bit-passed-for-a-torn-write.md.
func unflip(data []byte, salt uint32) (record, bool) {
	if len(data) < headerSize {
		return record{}, false
	}
	for _, bit := range suspectBits(data, salt) {
		data[bit/8] ^= 1 << (bit % 8)
		if r, ok := parse(data, salt); ok && !looksTorn(r.body) {
			return r, true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return record{}, false
}

// suspectBits returns those of a record's magic, checksum and size, and any other that would explain its checksum.
func suspectBits(data []byte, salt uint32) (bits []uint64) {
	for bit := range uint64(12 * 8) {
		bits = append(bits, bit)
	}
	end := headerSize + uint64(binary.BigEndian.Uint32(data[8:]))
	if end > uint64(len(data)) {
		return bits
	}
	difference := crc32.Update(salt, castagnoli, data[8:end]) ^ binary.BigEndian.Uint32(data[4:])
	// What a bit does to a CRC depends only on its distance from the end.
	effect := uint32(1)
	for bit := end*8 - 1; bit >= 12*8; bit-- {
		effect = effect>>1 ^ (effect&1)*crc32.Castagnoli
		if effect == difference {
			return append(bits, bit)
		}
	}
	return bits
}

func looksTorn(body []byte) bool {
	zeros := make([]byte, sectorSize)
	return bytes.Contains(body, zeros) || bytes.HasSuffix(body, zeros[:tornTail])
}
