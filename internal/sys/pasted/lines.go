package pasted

import (
	"strings"
	"unicode"
)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Lines splits a text at any system's line ends, and takes from both ends of each line what cannot be seen there.
// The fences around a block of code become empty lines.
func Lines(text string) []string {
	lines := strings.Split(lineEnds.Replace(text), "\n")
	for i, line := range lines {
		lines[i] = strings.TrimFunc(line, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
		if strings.HasPrefix(lines[i], "```") {
			lines[i] = ""
		}
	}
	return lines
}
