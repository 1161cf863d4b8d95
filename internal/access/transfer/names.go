package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// siblings are the names that a get has given to one folder. On many sticks, shares and Macs two
// names such as "Makefile" and "makefile" are one, and the second file would replace the first.
//
// Only the disk knows which names those are. So the few that could be are tried in a scratch folder.
type siblings struct {
	root     *os.Root
	dir      string
	observer Observer
	first    map[string]string // by folded name; "" once it is in the scratch folder
	scratch  string
	listed   map[string][]string // the names that the folder had, by folded name
}

// fold gives the same result for any names that some disk takes for one.
func fold(name string) string {
	if !strings.ContainsFunc(name, func(c rune) bool { return c >= utf8.RuneSelf }) {
		return strings.ToLower(strings.TrimRight(name, ". "))
	}
	return norm.NFC.String(cases.Fold().String(strings.ToUpper(strings.TrimRight(name, ". "))))
}

// spellingOf returns the name under which the folder lists the entry that the disk finds for name, or else name.
func (s *siblings) spellingOf(name string) (string, error) {
	return fromDisk(s.observer, func() (string, error) {
		if s.listed == nil {
			names, err := readNames(s.root, s.dir)
			if err != nil {
				return "", err
			}
			s.listed = map[string][]string{}
			for _, name := range names {
				s.listed[fold(name)] = append(s.listed[fold(name)], name)
			}
		}
		alike := s.listed[fold(name)]
		if len(alike) == 0 || slices.Contains(alike, name) {
			return name, nil
		}
		if _, err := s.root.Lstat(filepath.Join(s.dir, name)); err != nil {
			return name, nil
		}
		return alike[0], nil
	})
}

func readNames(root *os.Root, name string) ([]string, error) {
	dir, err := root.OpenFile(name, os.O_RDONLY|onlyDir, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// add fails if the disk takes name for one that was added before.
func (s *siblings) add(name string) error {
	if s.first == nil {
		s.first = map[string]string{}
	}
	folded := fold(name)
	first, isAlike := s.first[folded]
	if !isAlike {
		s.first[folded] = name
		return nil
	}
	return onDisk(s.observer, func() error {
		if first != "" {
			if err := s.try(first); err != nil {
				return err
			}
			s.first[folded] = ""
		}
		err := s.try(name)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: this disk cannot tell its name from that of another entry", filepath.Join(s.root.Name(), s.dir, name))
		}
		return err
	})
}

func (s *siblings) try(name string) error {
	if s.scratch == "" {
		s.scratch = filepath.Join(s.dir, partialPrefix+rand.Text())
		s.root.Mkdir(s.scratch, 0o700) // if that fails, so does the next
	}
	return s.root.Mkdir(filepath.Join(s.scratch, name), 0o700)
}

func (s *siblings) close() {
	if s.scratch != "" {
		onDisk(s.observer, func() error { return s.root.RemoveAll(s.scratch) })
	}
}
