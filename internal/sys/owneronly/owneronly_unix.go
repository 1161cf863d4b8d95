//go:build unix

package owneronly

import "os"

// Advice tells a user how to close a file.
const Advice = "chmod it to 600"

// IsOpen reports whether other accounts have any right to a file.
func IsOpen(_ *os.File, info os.FileInfo) bool { return info.Mode().Perm()&0o077 != 0 }

// Folder closes a folder, and so all that is in it.
func Folder(path string) error { return os.Chmod(path, 0o700) }

// Create makes a new file, for writing.
func Create(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}
