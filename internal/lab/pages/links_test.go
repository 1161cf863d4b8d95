// Package pages_test checks the manual, the specification and the journal.
package pages_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link        = regexp.MustCompile(`\[([^]]*)\]\(([^) ]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN_\- ]`)
)

// anchorsOf returns the names that a forge gives to a page's headings.
func anchorsOf(page string) (anchors []string) {
	for _, found := range heading.FindAllStringSubmatch(page, -1) {
		words := strings.ToLower(link.ReplaceAllString(found[1], "$1"))
		anchors = append(anchors, strings.ReplaceAll(notInAnchor.ReplaceAllString(words, ""), " ", "-"))
	}
	return anchors
}

func readPages(t *testing.T, tree fs.FS) map[string]string {
	pages := map[string]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		pages[name] = string(text)
		return err
	})
	if err != nil || pages["README.md"] == "" {
		t.Fatalf("the pages cannot be read: %v", err)
	}
	return pages
}

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	tree := os.DirFS("../../..")
	pages := readPages(t, tree)
	for name, page := range pages {
		for _, found := range link.FindAllStringSubmatch(page, -1) {
			if strings.Contains(found[2], ":") { // it leads elsewhere
				continue
			}
			target := name
			file, anchor, _ := strings.Cut(found[2], "#")
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s: %v", name, err)
			} else if text, isPage := pages[target]; isPage && anchor != "" && !slices.Contains(anchorsOf(text), anchor) {
				t.Errorf("%s: %s has no heading %q", name, target, anchor)
			}
		}
	}
}
