package pasted

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func wrap(text string, width int, between string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(text), width)), []byte(between)))
}

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

var journeys = map[string]func(string) string{
	"clean":             func(s string) string { return s },
	"wrapped":           func(s string) string { return wrap(s, 72, "\r\n") },
	"wrapped narrowly":  func(s string) string { return wrap(s, 7, "\n") },
	"quoted twice":      func(s string) string { return "> > " + wrap(s, 60, "\n> > ") },
	"quoted-printable":  func(s string) string { return wrap(s, 75, "=\r\n") },
	"in a mail":         func(s string) string { return "Hi Ada,\n\nhere: " + wrap(s, 72, "\n") + "\n\n-- \nBob: ops" },
	"in backquotes":     func(s string) string { return "```\n`" + s + "`\n```" },
	"in italics":        func(s string) string { return "_" + s + "_" },
	"with hidden signs": func(s string) string { return "\ufeff\u00a0" + wrap(s, 20, "\u200b\u00ad") },
	"in UTF-16":         func(s string) string { return utf16("Grüße\r\n" + wrap(s, 72, "\r\n")) },
	"twice":             func(s string) string { return s + "\nYou wrote:\n> " + s },
	"beside another":    func(s string) string { return s + "\n> " + Word{Kind: "invitation", Version: 1}.String() },
}

func FuzzAWordIsReadAsItWasSent(f *testing.F) {
	for size := range 4 {
		f.Add(bytes.Repeat([]byte{0xfb, 0xff, 7}, 60)[size:], uint8(size))
	}
	f.Fuzz(func(t *testing.T, body []byte, version uint8) {
		sent := Word{Kind: "request", Version: int(version), Body: body}
		for name, journey := range journeys {
			got, err := FindOne(Text([]byte(journey(sent.String()))), "request")
			if err != nil || got.Version != sent.Version || !bytes.Equal(got.Body, body) {
				t.Errorf("%s: %+v, %v", name, got, err)
			}
		}
	})
}

func TestAnyDamageIsRefused(t *testing.T) {
	text := Word{Kind: "request", Version: 1, Body: []byte("the body of a request")}.String()
	for i := range len(text) {
		for _, damaged := range []string{text[:i], text[:i] + text[i+1:], text[:i] + string(text[i]^1) + text[i+1:]} {
			if w, err := FindOne(damaged, "request"); err == nil {
				t.Errorf("%s is read as %+v", damaged, w)
			}
		}
	}
}

func TestWordsAreFoundInTheirPlaces(t *testing.T) {
	a := Word{Kind: "request", Version: 1, Body: []byte("a")}
	b := Word{Kind: "request", Version: 2, Body: []byte("bb")}
	text := "Hi\n" + wrap(a.String(), 20, "\n") + " and " + b.String() + "\nBye\n"
	got, err := Find(text, "request")
	if want := []Found{{a, 2, " and "}, {b, 3, ""}}; !reflect.DeepEqual(got, want) {
		t.Errorf("%+v, %v", got, err)
	}
	if _, err := FindOne(text, "request"); err == nil || !strings.Contains(err.Error(), "line 3 differs from that on line 2") {
		t.Error("two words:", err)
	}
	if _, err := Find(text+a.String()[:25], "request"); err == nil || !strings.Contains(err.Error(), "line 5") {
		t.Error("a word that is cut short:", err)
	}
}
