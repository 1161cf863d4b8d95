package secret

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// chain returns a zone as each of its n generations sees it. Keys of another
// zone lie between its own.
func chain(t testing.TB, n int) (zones []*Zone, keys []format.ZoneKey) {
	var last *Zone
	for i := range n {
		s := Secret{byte(i + 1)}
		keys = append(keys, New().PolicyRecord(format.KeyID(2*i), 9, nil), s.PolicyRecord(format.KeyID(2*i+1), 0, last))
		var err error
		if last, err = NewZone(format.Hash{}, keys, s); err != nil {
			t.Fatal(err)
		}
		zones = append(zones, last)
	}
	return zones, keys
}

func TestNewerKeysReadOlderButNotTheReverse(t *testing.T) {
	zones, _ := chain(t, 3)
	for w, writer := range zones {
		tag, key, root := writer.Tag("plan.txt"), BlockKey{7}, &format.Content{}
		name, value, sealedKey := writer.EncryptName("plan.txt", tag), writer.Encrypt(Target, []byte("x")), writer.WrapKey(key, root)
		for r, reader := range zones {
			if reader.Tag("plan.txt") != tag {
				t.Errorf("generations %d and %d disagree on a tag", w, r)
			}
			gotName, _ := reader.DecryptName(name, tag)
			gotValue, _ := reader.Decrypt(Target, value)
			gotKey, _ := unwrap(reader, sealedKey, root)
			for _, read := range []bool{gotName == "plan.txt", string(gotValue) == "x", gotKey == key} {
				if read != (r >= w) {
					t.Errorf("generation %d reading generation %d: %v", r, w, read)
				}
			}
		}
	}
}

func TestOldKeysAreNoHelpWithNewCiphertexts(t *testing.T) {
	zones, _ := chain(t, 2)
	tag := zones[1].Tag("plan")
	name, key := zones[1].EncryptName("plan", tag), zones[1].WrapKey(BlockKey{7}, &format.Content{})
	name[0], key[0] = 1, 1 // relabelled as under the old key
	if _, err := zones[0].DecryptName(name, tag); err == nil {
		t.Error("an old key opened a new name")
	}
	if _, err := unwrap(zones[0], key, &format.Content{}); err == nil {
		t.Error("an old key opened a new root")
	}
	if zones[0].Newest().Digest([]byte("a")) == zones[1].Newest().Digest([]byte("a")) {
		t.Error("blocks from before a rotation can be found")
	}
}

func unwrap(z *Zone, wrapped []byte, of *format.Content) (BlockKey, error) {
	parsed := z.ParseKey(wrapped)
	return parsed.Unwrap(of)
}

func TestCiphertextsAreBoundToTheirContext(t *testing.T) {
	zone := func(fs byte, id format.KeyID, rule format.RuleID) *Zone {
		return must(NewZone(format.Hash{fs}, []format.ZoneKey{{ID: id, Zone: rule}}, Secret{1}))
	}
	home := zone(0, 0, 0)
	file := format.Content{Size: 5, Levels: 1, Root: format.Hash{1}}
	wrapped := home.WrapKey(BlockKey{7}, &file)
	if key, err := unwrap(home, wrapped, &file); key != (BlockKey{7}) {
		t.Fatalf("at home it opens as %x, %v", key, err)
	}
	for name, other := range map[string]*Zone{"file system": zone(1, 0, 0), "key": zone(0, 1, 0), "zone": zone(0, 0, 1)} {
		relabel := func(sealed []byte) []byte { return append(other.newest.prefix(0), sealed[1:]...) }
		_, keyErr := unwrap(other, relabel(wrapped), &file)
		_, nameErr := other.DecryptName(relabel(home.EncryptName("a", other.Tag("a"))), other.Tag("a"))
		_, valueErr := other.Decrypt(Target, relabel(home.Encrypt(Target, []byte("a"))))
		if keyErr == nil || nameErr == nil || valueErr == nil {
			t.Errorf("in another %s: %v, %v, %v", name, keyErr, nameErr, valueErr)
		}
	}
	for name, other := range map[string]format.Content{
		"size":   {Size: 6, Levels: 1, Root: file.Root},
		"levels": {Size: 5, Levels: 2, Root: file.Root},
		"root":   {Size: 5, Levels: 1},
	} {
		if _, err := unwrap(home, wrapped, &other); err != ErrGarbled {
			t.Errorf("beside another %s: %v", name, err)
		}
	}
	damaged := [][]byte{nil, wrapped[:len(wrapped)-1], append(bytes.Clone(wrapped), 0)}
	damaged = append(damaged, append(binary.AppendUvarint(nil, 1<<32), wrapped[1:]...)) // 0 in 32 bits
	for i := range wrapped {
		flipped := bytes.Clone(wrapped)
		flipped[i] ^= 1
		damaged = append(damaged, flipped)
	}
	for _, bad := range damaged {
		if _, err := unwrap(home, bad, &file); err != ErrGarbled {
			t.Errorf("%x gave %v", bad, err)
		}
	}
}

func TestOnlyLegalNamesAtTheirOwnTagOpen(t *testing.T) {
	zones, _ := chain(t, 1)
	z := zones[0]
	for _, name := range []string{"", ".", "..", "a/b", "../x", "a\x00b", "a\x00", strings.Repeat("x", 256)} {
		if got, err := z.DecryptName(z.EncryptName(name, z.Tag(name)), z.Tag(name)); err == nil {
			t.Errorf("%q opened as %q", name, got)
		}
	}
	if _, err := z.DecryptName(z.EncryptName("a", z.Tag("b")), z.Tag("b")); err == nil {
		t.Error("a name opened at another's tag")
	}
	long := strings.Repeat("é", 127) + "x"
	sealed := z.EncryptName(long, z.Tag(long))
	if got, _ := z.DecryptName(sealed, z.Tag(long)); got != long || len(sealed) > format.MaxEncryptedName {
		t.Errorf("the longest name takes %d bytes and opens as %q", len(sealed), got)
	}
	if _, err := z.Decrypt(Xattrs, z.Encrypt(Target, []byte("x"))); err == nil {
		t.Error("a target passed for attributes")
	}
}

func TestGrantsAreCheckedAgainstThePolicy(t *testing.T) {
	me, other := NewIdentity(format.NewPrivateKey(New())), NewIdentity(format.NewPrivateKey(New()))
	device, s := &format.Device{WrapKey: me.Public()}, New()
	key := s.PolicyRecord(0, 0, nil)
	grant, _ := s.Grant(0, device)
	if got, ok := me.Unwrap(grant, &key); !ok || got != s {
		t.Error("a good grant did not open")
	}
	if _, ok := other.Unwrap(grant, &key); ok {
		t.Error("another device opened it")
	}
	planted, _ := New().Grant(0, device)
	if _, ok := me.Unwrap(planted, &key); ok {
		t.Error("a secret of the servers' choosing was accepted")
	}
	if _, err := s.Grant(0, &format.Device{}); err == nil {
		t.Error("granted to a key of low order")
	}
}

func TestAnEscrowIsAlwaysTheSameAndOpensOnlyForItsDevice(t *testing.T) {
	me := NewIdentity(format.NewPrivateKey(New()))
	device := &format.Device{WrapKey: me.Public()}
	s := New()
	key := s.PolicyRecord(0, 0, nil)
	escrow, _ := s.Escrow(0, device)
	if again, _ := s.Escrow(0, device); !bytes.Equal(again.Wrapped, escrow.Wrapped) {
		t.Error("a writer cannot make it again")
	}
	if got, ok := me.OpenEscrow(escrow, &key); !ok || got != s {
		t.Error("a good escrow did not open")
	}
	if _, ok := NewIdentity(format.NewPrivateKey(New())).OpenEscrow(escrow, &key); ok {
		t.Error("another device opened it")
	}
	planted, _ := New().Escrow(0, device)
	for _, wrapped := range [][]byte{nil, escrow.Wrapped[:keySize], make([]byte, len(escrow.Wrapped)), planted.Wrapped} {
		if _, ok := me.OpenEscrow(format.Grant{Wrapped: wrapped}, &key); ok {
			t.Errorf("%x was accepted", wrapped)
		}
	}
	if _, ok := s.Escrow(0, &format.Device{}); ok {
		t.Error("it was wrapped to a key of low order")
	}
}

func TestABrokenChainIsAnError(t *testing.T) {
	_, keys := chain(t, 2)
	keys[1].Check[0]++
	if _, err := NewZone(format.Hash{}, keys, Secret{2}); err == nil {
		t.Error("no error")
	}
}

// With such a key every name would have another tag, and the zone would look empty.
func TestAChainMustReachTheFirstSecret(t *testing.T) {
	_, keys := chain(t, 2)
	z := must(NewZone(format.Hash{}, keys, Secret{2}))
	keys[3].Previous = nil
	if _, err := NewZone(format.Hash{}, keys, Secret{2}); err == nil {
		t.Fatal("no error")
	}
	if other := New().PolicyRecord(keys[3].ID, 0, nil); z.Holds(&other) {
		t.Error("it holds another secret with the same number, as from the other side of a fork")
	}
}

func TestGarbageDoesNotOpen(t *testing.T) {
	z := must(NewZone(format.Hash{}, []format.ZoneKey{{}}, Secret{1}))
	if _, err := z.Decrypt(Target, bytes.Repeat([]byte{0xff}, 40)); err != ErrGarbled {
		t.Errorf("a key number that overflows gave %v", err)
	}
	if _, err := new(BlockKey).Decrypt(make([]byte, 40)); err != ErrGarbled {
		t.Errorf("a block gave %v", err)
	}
}

// The same figures are in spec/encryption.md.
func TestVectors(t *testing.T) {
	s := Secret(bytes.Repeat([]byte{1}, 32))
	announced := s.PolicyRecord(0, 0, nil)
	z, _ := NewZone(format.Hash(bytes.Repeat([]byte{2}, 32)), []format.ZoneKey{announced}, s)
	tag, key := z.Tag("hello.txt"), BlockKey(bytes.Repeat([]byte{3}, 32))
	digest := z.Newest().Digest([]byte("hello\n"))
	block := key.Encrypt([]byte("hello\n"))
	for _, v := range []struct {
		name string
		got  []byte
		want string
	}{
		{"check", announced.Check[:], "b58821a134127938b3a731f515e11b8052cbf14cf9e9b82a76e8ea34b9dcd8ba"},
		{"tag", tag[:], "783bce425d77cd4664e8012ed6781ea0"},
		{"name", z.EncryptName("hello.txt", tag), "00c0af97f81d560c1ebd82231ece3f53a93e9a944ba8aa6004112fa1ff5e2a5304"},
		{"digest", digest[:], "12d56b94d5733eb432fa7ad8783f6fc9"},
		{"block", block, "0941eab2c66975e0ffd66917e22c788ad8aa8f92ebc4"},
		{"root", z.WrapKey(key, &format.Content{Size: 6, Levels: 1, Root: format.BlockHash(block)}), "00778539154ea8ada5431550b1785df30c8f978b8c4ca4840b0de20d4643b34448358540ab301b7b89226a91272aa8b0c0"},
	} {
		if got := hex.EncodeToString(v.got); got != v.want {
			t.Errorf("%s is %s", v.name, got)
		}
	}
}

func FuzzOpen(f *testing.F) {
	zones, _ := chain(f, 2)
	z := zones[1]
	f.Add(z.EncryptName("a", z.Tag("a")))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if name, err := z.DecryptName(sealed, z.Tag("a")); err == nil && name != "a" {
			t.Errorf("opened as %q", name)
		}
		z.Decrypt(Target, sealed)
		unwrap(z, sealed, &format.Content{})
	})
}

func BenchmarkTag(b *testing.B) {
	zones, _ := chain(b, 1)
	for b.Loop() {
		zones[0].Tag("transport_test.go")
	}
}

func BenchmarkOpenName(b *testing.B) {
	zones, _ := chain(b, 1)
	tag := zones[0].Tag("transport_test.go")
	sealed := zones[0].EncryptName("transport_test.go", tag)
	for b.Loop() {
		zones[0].DecryptName(sealed, tag)
	}
}
