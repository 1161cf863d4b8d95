// Package pasted reads what people carry between machines by mail and chat: notes,
// requests and invitations. On the way it is wrapped, indented, quoted, put among
// greetings and saved in any encoding, and it must read as it was sent.
//
// One rule does that: only the characters of the payload's alphabet count, and the
// payload itself says where it ends, by a length or a checksum.
package pasted

import (
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const alphanumeric = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"

// Text returns a file's contents as UTF-8, with no byte order mark.
func Text(file []byte) string {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), file) // it replaces what it cannot decode
	return string(text)
}

// Base64 returns just those characters of text that standard base64 has.
func Base64(text string) string {
	kept, _ := sift(text, alphanumeric+"+/")
	return kept
}

// A run is a stretch of kept characters that nothing interrupted.
type run struct {
	end, endInText int
}

// sift returns the characters of text that are in an alphabet, and where they were.
func sift(text, alphabet string) (kept string, runs []run) {
	var isKept [256]bool
	for i := range len(alphabet) {
		isKept[alphabet[i]] = true
	}
	var b strings.Builder
	for i := range len(text) {
		if !isKept[text[i]] {
			continue
		}
		b.WriteByte(text[i])
		if i+1 == len(text) || !isKept[text[i+1]] {
			runs = append(runs, run{end: b.Len(), endInText: i + 1})
		}
	}
	return b.String(), runs
}
