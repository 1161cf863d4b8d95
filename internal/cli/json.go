package cli

import "unicode/utf8"

// unlessUTF8 returns the bytes of a name that a JSON string cannot hold, and otherwise nil.
func unlessUTF8(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}
