package codec

import "testing"

func TestDecodingKeepsWithinItsMemory(t *testing.T) {
	numbers := make([]uint64, 100)
	list := Func(func(c *Coder) { Each(c, &numbers, 100, Uint) })
	data := Encode(list)
	if used, err := DecodeWithin(data, list, 800); used != 800 || err != nil {
		t.Errorf("with just enough, it uses %d: %v", used, err)
	}
	if _, err := DecodeWithin(data, list, 799); err == nil {
		t.Error("it decodes with too little")
	}
}
