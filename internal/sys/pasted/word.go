package pasted

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"regexp"
	"sort"
	"strconv"
	"strings"
)

// A Word is a payload in the form "forkguard-KIND-VERSION:", then its body and a checksum in URL-safe base64.
type Word struct {
	Kind    string // lower-case letters and hyphens, such as "request"
	Version int
	Body    []byte
}

const checksumSize = 8

var encoding = base64.RawURLEncoding.Strict()

// newChecksum returns a hash that lacks only the body.
func (w Word) newChecksum() hash.Hash {
	h := sha256.New()
	h.Write([]byte(w.Kind))
	if w.Version != 1 {
		fmt.Fprintf(h, "-%d:", w.Version)
	}
	return h
}

// String returns the word as it is sent.
func (w Word) String() string {
	h := w.newChecksum()
	h.Write(w.Body)
	data := h.Sum(bytes.Clone(w.Body))[:len(w.Body)+checksumSize]
	return fmt.Sprintf("forkguard-%s-%d:%s", w.Kind, w.Version, encoding.EncodeToString(data))
}

// A Found is a word in its place in a text.
type Found struct {
	Word
	Line  int    // on which it starts, from 1
	After string // the rest of the line on which it ends, up to the next word
}

// Holds reports whether a word of a kind starts in text, whole or not.
func Holds(text, kind string) bool {
	kept, _ := sift(text, wordAlphabet)
	return header(kind).MatchString(kept)
}

// wordAlphabet has the colon, which no body can hold. So nobody who chooses a body's bytes can start a word with them.
const wordAlphabet = alphanumeric + "-_:"

func header(kind string) *regexp.Regexp {
	return regexp.MustCompile("[Ff]orkguard-" + regexp.QuoteMeta(kind) + "-([0-9]{1,4}):")
}

// Find returns all words of a kind in text, in order. It fails if one is damaged.
func Find(text, kind string) ([]Found, error) {
	kept, runs := sift(text, wordAlphabet)
	runAt := func(i int) int { return sort.Search(len(runs), func(r int) bool { return runs[r].end > i }) }
	inText := func(i int) int {
		r := runs[runAt(i)]
		return r.endInText - (r.end - i)
	}
	var found []Found
	line, counted := 1, 0
	headers := header(kind).FindAllStringSubmatchIndex(kept, -1)
	for i, h := range headers {
		start := inText(h[0])
		line += strings.Count(text[counted:start], "\n")
		counted = start
		next, nextInText := len(kept), len(text)
		if i+1 < len(headers) {
			next = headers[i+1][0]
			nextInText = inText(next)
		}
		w := Word{Kind: kind}
		w.Version, _ = strconv.Atoi(kept[h[2]:h[3]])
		payload, _, _ := strings.Cut(kept[h[1]:next], ":")
		length := w.decode(payload)
		if length == 0 {
			return nil, fmt.Errorf("the %s on line %d was altered or cut short; ask for it again", kind, line)
		}
		after, _, _ := strings.Cut(text[inText(h[1]+length-1)+1:nextInText], "\n")
		found = append(found, Found{Word: w, Line: line, After: after})
	}
	return found, nil
}

// maxBody is far above any invitation's size, and bounds the search for the end of a damaged word.
const maxBody = 1 << 20

// decode sets the body from the start of payload, which the text that followed the word has run into.
// It returns how many characters were the word's, or 0 if no checksum fits.
func (w *Word) decode(payload string) int {
	payload = payload[:min(len(payload), encoding.EncodedLen(maxBody+checksumSize))]
	padded := payload + "AAA"[:(4-len(payload)%4)%4]
	data, _ := encoding.DecodeString(padded) // whole groups of the alphabet always decode
	h := w.newChecksum()
	var sum [sha256.Size]byte
	for size := 0; encoding.EncodedLen(size+checksumSize) <= len(payload); size++ {
		if bytes.HasPrefix(data[size:], h.Sum(sum[:0])[:checksumSize]) {
			w.Body = data[:size:size]
			if sent := encoding.EncodeToString(data[:size+checksumSize]); strings.HasPrefix(payload, sent) {
				return len(sent)
			}
		}
		h.Write(data[size : size+1])
	}
	return 0
}

// FindOne returns the word of a kind in text. That may be there several times, as in a thread of mails.
func FindOne(text, kind string) (Word, error) {
	found, err := Find(text, kind)
	if err != nil {
		return Word{}, err
	}
	if len(found) == 0 {
		return Word{}, fmt.Errorf(`nothing in it starts with "forkguard-%s-"`, kind)
	}
	for _, other := range found[1:] {
		if other.String() != found[0].String() {
			return Word{}, fmt.Errorf("the %s on line %d differs from that on line %d; give just one", kind, other.Line, found[0].Line)
		}
	}
	return found[0].Word, nil
}
