package secret

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/format"
)

// chain returns a zone as each of its n generations sees it. Keys of another
// zone lie between its own.
func chain(t testing.TB, n int) (zones []*Zone, keys []format.Key) {
	var last *Zone
	for i := range n {
		s := Secret{byte(i + 1)}
		keys = append(keys, New().Announce(format.KeyID(2*i), 9, nil), s.Announce(format.KeyID(2*i+1), 0, last))
		var err error
		if last, err = NewZone(keys, s); err != nil {
			t.Fatal(err)
		}
		zones = append(zones, last)
	}
	return zones, keys
}

func TestNewerKeysReadOlderButNotTheReverse(t *testing.T) {
	zones, _ := chain(t, 3)
	for w, writer := range zones {
		tag, key, root := writer.Tag("plan.txt"), BlockKey{7}, format.Hash{1}
		name, value, sealedKey := writer.SealName("plan.txt", tag), writer.Seal(Target, []byte("x")), writer.SealRoot(key, root)
		for r, reader := range zones {
			if reader.Tag("plan.txt") != tag {
				t.Errorf("generations %d and %d disagree on a tag", w, r)
			}
			gotName, _ := reader.OpenName(name, tag)
			gotValue, _ := reader.Open(Target, value)
			gotKey, _, _ := reader.OpenRoot(sealedKey, root)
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
	name, key := zones[1].SealName("plan", tag), zones[1].SealRoot(BlockKey{7}, format.Hash{})
	name[0], key[0] = 1, 1 // relabelled as under the old key
	if _, err := zones[0].OpenName(name, tag); err == nil {
		t.Error("an old key opened a new name")
	}
	if got, _, _ := zones[0].OpenRoot(key, format.Hash{}); got == (BlockKey{7}) {
		t.Error("an old key opened a new root")
	}
	if zones[0].Newest().BlockKey(1, []byte("a")) == zones[1].Newest().BlockKey(1, []byte("a")) {
		t.Error("an old key can confirm new contents")
	}
}

func TestOnlyAWholeCopiedKeyOpens(t *testing.T) {
	zones, _ := chain(t, 2)
	old, z, key := zones[0], zones[1], BlockKey{7}
	if got, g, err := z.OpenRoot(old.SealCopiedRoot(key), format.Hash{}); got != key || err != nil || g.id != old.newest.id {
		t.Errorf("opened as %x, %v", got, err)
	}
	for _, sealed := range [][]byte{z.Seal(copiedRoot, key[1:]), z.Seal(Target, key[:])} {
		if _, _, err := z.OpenRoot(sealed, format.Hash{}); err != ErrGarbled {
			t.Errorf("%x gave %v", sealed, err)
		}
	}
}

func TestOnlyLegalNamesAtTheirOwnTagOpen(t *testing.T) {
	zones, _ := chain(t, 1)
	z := zones[0]
	for _, name := range []string{"", ".", "..", "a/b", "../x", "a\x00b", "a\x00", strings.Repeat("x", 256)} {
		if got, err := z.OpenName(z.SealName(name, z.Tag(name)), z.Tag(name)); err == nil {
			t.Errorf("%q opened as %q", name, got)
		}
	}
	if _, err := z.OpenName(z.SealName("a", z.Tag("b")), z.Tag("b")); err == nil {
		t.Error("a name opened at another's tag")
	}
	long := strings.Repeat("é", 127) + "x"
	sealed := z.SealName(long, z.Tag(long))
	if got, _ := z.OpenName(sealed, z.Tag(long)); got != long || len(sealed) > format.MaxSealedName {
		t.Errorf("the longest name takes %d bytes and opens as %q", len(sealed), got)
	}
	if _, err := z.Open(Xattrs, z.Seal(Target, []byte("x"))); err == nil {
		t.Error("a target passed for attributes")
	}
}

func TestGrantsAreCheckedAgainstThePolicy(t *testing.T) {
	me, other := NewIdentity(format.NewPrivateKey(New())), NewIdentity(format.NewPrivateKey(New()))
	device, s := &format.Device{WrapKey: me.Public()}, New()
	key := s.Announce(0, 0, nil)
	grant, _ := s.Grant(0, device)
	if got, ok := me.Open(grant, &key); !ok || got != s {
		t.Error("a good grant did not open")
	}
	if _, ok := other.Open(grant, &key); ok {
		t.Error("another device opened it")
	}
	planted, _ := New().Grant(0, device)
	if _, ok := me.Open(planted, &key); ok {
		t.Error("a secret of the servers' choosing was accepted")
	}
	if _, err := s.Grant(0, &format.Device{}); err == nil {
		t.Error("granted to a key of low order")
	}
}

func TestABrokenChainIsAnError(t *testing.T) {
	_, keys := chain(t, 2)
	keys[1].Check[0]++
	if _, err := NewZone(keys, Secret{2}); err == nil {
		t.Error("no error")
	}
}

// The same figures are in docs/keys.md.
func TestVectors(t *testing.T) {
	s := Secret(bytes.Repeat([]byte{1}, 32))
	announced := s.Announce(0, 0, nil)
	z, _ := NewZone([]format.Key{announced}, s)
	tag, key := z.Tag("hello.txt"), z.Newest().BlockKey(1, []byte("hello\n"))
	block := key.Seal([]byte("hello\n"))
	for _, v := range []struct {
		name string
		got  []byte
		want string
	}{
		{"check", announced.Check[:], "b58821a134127938b3a731f515e11b8052cbf14cf9e9b82a76e8ea34b9dcd8ba"},
		{"tag", tag[:], "1c4f21a4d4097d7942d31200d7ec3572"},
		{"name", z.SealName("hello.txt", tag), "00d41e6f7e8f448dbf94e9390707842183"},
		{"block key", key[:], "6a65c0cc4385a9f68e1f3906654a78bd1bf3e5b6437bc43a91f7e83e6388970b"},
		{"block", block, "4e9e1b2c2c4e1c12ee570d0d4ca17d499b9ae654c953"},
		{"root", z.SealRoot(key, format.BlockHash(block)), "0024e7d7e09fe354ef0d5484e27d11720f1d97e0b0e676e36b1441995e65a8015c"},
	} {
		if got := hex.EncodeToString(v.got); got != v.want {
			t.Errorf("%s is %s", v.name, got)
		}
	}
}

func FuzzOpen(f *testing.F) {
	zones, _ := chain(f, 2)
	z := zones[1]
	f.Add(z.SealName("a", z.Tag("a")))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if name, err := z.OpenName(sealed, z.Tag("a")); err == nil && name != "a" {
			t.Errorf("opened as %q", name)
		}
		z.Open(Target, sealed)
		z.OpenRoot(sealed, format.Hash{})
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
	sealed := zones[0].SealName("transport_test.go", tag)
	for b.Loop() {
		zones[0].OpenName(sealed, tag)
	}
}
