package format

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
)

func sampleUpdate() Structure {
	update := Update{Changes: []Change{{Name: []byte("x")}}, Link: &ChainLink{Rule: 1}}
	return Structure{Op: OpUpdate, Nonce: [16]byte{1}, Update: update}
}

func TestARedactedUpdateKeepsItsHash(t *testing.T) {
	whole := sampleUpdate()
	redacted := whole.Redact()
	var decoded Structure
	if err := codec.Decode(codec.Encode(new(redacted.Redact())), &decoded); err != nil || decoded.Hash() != whole.Hash() {
		t.Errorf("the hash changed, or %v", err)
	}
	seal := Structure{Op: OpSeal, Nonce: [16]byte{1}}
	if same := seal.Redact(); same.Hash() != seal.Hash() {
		t.Error("redacting changed a seal")
	}
	for part, edit := range map[string]func(*Structure){
		"nonce":   func(s *Structure) { s.Nonce[0]++ },
		"changes": func(s *Structure) { s.Update.Changes = make([]Change, 1) },
		"link":    func(s *Structure) { s.Update.Link = new(ChainLink) },
	} {
		other := sampleUpdate()
		edit(&other)
		if other.Hash() == whole.Hash() {
			t.Errorf("the hash does not cover the %s", part)
		}
		padded := redacted
		edit(&padded)
		if codec.Decode(codec.Encode(&padded), new(Structure)) == nil {
			t.Errorf("a redacted update can bring its own %s", part)
		}
	}
}

// Its hash is the same, so nothing else would stop a server from hiding a change
// from a log, or from showing a true epoch as a false one.
func TestOnlyAVoidUpdateCanBeRedacted(t *testing.T) {
	whole := sampleUpdate()
	for _, status := range []Status{OK, Void, Denied} {
		counted := Counted{Structure: whole.Redact(), Result: Result{Status: status}}
		err := codec.Decode(codec.Encode(&counted), new(Counted))
		if (err == nil) != (status == Void) {
			t.Errorf("%v: %v", status, err)
		}
	}
}
