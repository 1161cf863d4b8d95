package serve

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// errorLine finds the line in an error of the TOML library, which has no type for those about a value's type.
var errorLine = regexp.MustCompile(`line (\d+)`)

// adviceOn says how to write the line of the settings that could not be decoded.
func adviceOn(text []byte, err error) string {
	if !utf8.Valid(text) || bytes.Contains(text, []byte{0}) {
		return "save the file as UTF-8"
	}
	var name, value string
	lines := strings.Split(string(text), "\n")
	if match := errorLine.FindStringSubmatch(err.Error()); match != nil {
		if n, _ := strconv.Atoi(match[1]); n >= 1 && n <= len(lines) {
			name, value, _ = strings.Cut(lines[n-1], "=")
		}
	}
	name, value = strings.TrimSpace(name), strings.TrimSpace(value)
	switch {
	case value == "":
	case name == "join":
		return `write it as a list, such as ["KEY@HOST:PORT"]`
	case strings.HasSuffix(name, "_bytes"):
		return "write a whole number of bytes, with no quotes"
	case !strings.HasPrefix(value, `"`) || strings.Count(value, `"`) == 1:
		return `write the text in double quotes (")`
	}
	return "docs/operating.md has the fields"
}
