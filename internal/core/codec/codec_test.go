package codec

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type sample struct {
	Small uint8
	Large int64
	Flag  bool
	Name  string
	Data  []byte
	List  []uint32
	Next  *sample
}

func (s *sample) Code(c *Coder) {
	Uint(c, &s.Small)
	Int(c, &s.Large)
	c.Bool(&s.Flag)
	c.String(&s.Name, 3)
	c.Bytes(&s.Data, 3)
	Each(c, &s.List, 3, Uint)
	Option(c, &s.Next)
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := sample{
			Small: rapid.Uint8().Draw(t, "small"), Large: rapid.Int64().Draw(t, "large"), Flag: rapid.Bool().Draw(t, "flag"),
			Name: rapid.StringN(0, 3, 3).Draw(t, "name"), Data: rapid.SliceOfN(rapid.Byte(), 1, 3).Draw(t, "data"),
			List: rapid.SliceOfN(rapid.Uint32(), 1, 3).Draw(t, "list"), Next: &sample{Large: -1},
		}
		var got sample
		data := Encode(&want)
		if err := Decode(data, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
		for n := range data {
			if Decode(data[:n], new(sample)) == nil {
				t.Fatalf("the first %d bytes decode", n)
			}
		}
	})
}

func TestArraysAreCodedAsAListIs(t *testing.T) {
	asList := func(v *[][16]byte) Func {
		return func(c *Coder) { Each(c, v, 3, func(c *Coder, e *[16]byte) { c.Fixed(e[:]) }) }
	}
	asArrays := func(v *[][16]byte) Func { return func(c *Coder) { Arrays(c, v, 3) } }
	rapid.Check(t, func(t *rapid.T) {
		data := append([]byte{rapid.ByteRange(0, 4).Draw(t, "count")}, rapid.SliceOfN(rapid.Byte(), 64, 64).Draw(t, "bytes")...)
		data = data[:1+16*rapid.IntRange(0, 4).Draw(t, "elements")-rapid.IntRange(0, 1).Draw(t, "cut")]
		limit := rapid.IntRange(0, 80).Draw(t, "memory")
		var list, arrays [][16]byte
		wantMemory, wantErr := DecodeWithin(data, asList(&list), limit)
		memory, err := DecodeWithin(data, asArrays(&arrays), limit)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("a list gives %v, and arrays give %v", wantErr, err)
		}
		if err == nil && (memory != wantMemory || !reflect.DeepEqual(arrays, list) || string(Encode(asArrays(&arrays))) != string(data)) {
			t.Fatalf("a list is %v in %d bytes, and arrays are %v in %d", list, wantMemory, arrays, memory)
		}
	})
}

func TestMalformed(t *testing.T) {
	if err := Decode(make([]byte, 7), new(sample)); err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string]string{
		"trailing byte":      "\x00\x00\x00\x00\x00\x00\x00\x00",
		"padded integer":     "\x80\x00\x00\x00\x00\x00\x00\x00",
		"too large for type": "\x80\x02\x00\x00\x00\x00\x00\x00",
		"over 64 bits":       "\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02\x00\x00\x00\x00\x00",
		"boolean 2":          "\x00\x00\x02\x00\x00\x00\x00",
		"string over limit":  "\x00\x00\x00\x04abcd\x00\x00\x00",
		"bytes over limit":   "\x00\x00\x00\x00\x04abcd\x00\x00",
		"list over limit":    "\x00\x00\x00\x00\x00\x04abcd\x00",
	} {
		if err := Decode([]byte(data), new(sample)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if Decode([]byte{1, 2}, Func(func(c *Coder) { c.Fixed(make([]byte, 3)) })) == nil {
		t.Error("two bytes passed for three")
	}
}

func TestWritingChecksNothing(t *testing.T) {
	data := Encode(Func(func(c *Coder) {
		(&sample{Name: "long"}).Code(c)
		c.Fail("ignored")
	}))
	if string(data) != "\x00\x00\x00\x04long\x00\x00\x00" {
		t.Errorf("got %q", data)
	}
}

func TestFalseCountCostsNothing(t *testing.T) {
	for data, want := range map[string]int{"\x00": 0, "\x09ab": 0, "\x03abc": 1} {
		var list []byte
		err := Decode([]byte(data), Func(func(c *Coder) {
			Each(c, &list, 100, func(c *Coder, _ *byte) { c.Fail("first") })
			c.Fail("second")
		}))
		if len(list) != want || (list == nil) != (want == 0) || strings.HasSuffix(err.Error(), "second") != (data == "\x00") {
			t.Errorf("%q: %d elements, %v", data, len(list), err)
		}
	}
}
