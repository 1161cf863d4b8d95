package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"forkguard.dev/forkguard/client"
)

// A doubt is a pattern that could be right, or a slip for something else. "a,b" may be one name or two,
// and in the tree src, "src/.env" may be meant for its top. Only the trees can tell.
type doubt struct {
	*pattern
	readings   []reading // the likeliest first
	hasMatched bool      // as it is written
}

// A reading is something else that a pattern may have been meant to say.
type reading struct {
	pattern
	advice string
	// isRival says that it may be meant even if the pattern does match something as it is written.
	isRival bool
	missed  string // an entry that it would have treated otherwise, if one has been seen
}

var (
	separator   = regexp.MustCompile(`[\pZ,;|]+`)
	formatChars = regexp.MustCompile(`\p{Cf}`)
)

// readings is given the absolute paths of the trees.
func (p *pattern) readings(tops []string) (all []reading) {
	add := func(glob, advice string, isRival bool) {
		other, err := compile(glob)
		isSpecific := strings.Trim(glob, "*?/") != "" || strings.HasPrefix(glob, "/") && glob != "/"
		if err == nil && glob != p.glob && isSpecific {
			all = append(all, reading{pattern: other, advice: advice, isRival: isRival})
		}
	}
	for _, top := range tops {
		if rest, ok := cutTop(p.glob, top); ok {
			add(rest, "a pattern starts from the top of the tree, without the tree's own path", false)
		}
	}
	add(norm.NFKC.String(formatChars.ReplaceAllString(p.glob, "")), "it has a character that only looks like the usual one", false)
	add(strings.TrimSuffix(strings.TrimPrefix(p.glob, "^"), "$"), "a pattern is not a regular expression", false)
	start := 0
	for _, gap := range append(separator.FindAllStringIndex(blankBrackets(p.glob), -1), []int{len(p.glob), 0}) {
		add(p.glob[start:gap[0]], "give each pattern by itself, with no other words", false)
		start = gap[1]
	}
	add(strings.ReplaceAll(p.glob, "/**/", "/"), `unlike in a .gitignore, "/**/" needs a directory between its slashes`, true)
	return all
}

// cutTop returns what follows in a pattern that starts with a tree's path, or with the last names of that.
func cutTop(glob, top string) (rest string, ok bool) {
	glob = strings.TrimLeft(glob, "*/") // which may stand for the names above
	for top = strings.Trim(top, "/"); top != ""; _, top, _ = strings.Cut(top, "/") {
		if rest, ok := strings.CutPrefix(glob, top+"/"); ok {
			return "/" + rest, true
		}
	}
	return "", false
}

// note is told of an entry, and of the pattern that decides about it, if any.
func (d *doubt) note(relative string, s subject, decider *pattern) {
	if d.matches(s) {
		d.hasMatched = true
		return
	}
	isOpen := decider == nil
	if d.includes {
		isOpen = decider != nil && !decider.includes && decider.index > d.index
	}
	for i := range d.readings {
		if r := &d.readings[i]; isOpen && r.missed == "" && r.matches(s) {
			r.missed = relative
		}
	}
}

// verdict refuses a pattern that misses what it seems to be meant for.
func (d *doubt) verdict() error {
	opposite := "+ "
	if d.includes {
		opposite = "- "
	}
	for _, r := range d.readings {
		if r.missed != "" && (r.isRival || !d.hasMatched) {
			return d.refusal(fmt.Errorf("it does not match %q, as %q would: %s. If it is right as it is, put %q before it",
				r.missed, r.glob, r.advice, opposite+r.glob))
		}
	}
	return nil
}

// A Source is a client or a view.
type Source interface {
	Subtree(ctx context.Context, path string) (*client.Subtree, error)
}

// CheckAgainst returns a *PatternError if the two trees of a transfer show that a pattern is mistyped. It changes
// nothing, and looks at them only if a pattern is in doubt. What it cannot list is for the transfer to report.
func (all Patterns) CheckAgainst(ctx context.Context, source Source, local, name string, o Observer) error {
	if len(all) == 0 {
		return nil
	}
	bounds, _ := fromDisk(o, func() (*boundary, error) { return newBoundary(local) })
	tops := []string{name, filepath.Clean(local)}
	if bounds != nil {
		tops = append(tops, bounds.top)
	}
	s := &survey{patterns: all}
	for i := range all {
		if readings := all[i].readings(tops); len(readings) > 0 {
			s.doubts = append(s.doubts, &doubt{pattern: &all[i], readings: readings})
		}
	}
	if len(s.doubts) == 0 {
		return nil
	}
	s.walk = newWalk(ctx, quiet{o})
	defer s.cancel()
	if bounds != nil {
		s.directory(func() error { return s.localDir(bounds, ".") })
	}
	s.directory(func() error {
		tree, err := source.Subtree(s.ctx, name)
		if err != nil || !tree.Top().IsDir() {
			return err
		}
		return s.savedDir(tree, name, ".", new(tree.Top()))
	})
	s.wait()
	err := cmp.Or(s.err, context.Cause(s.ctx))
	for _, d := range s.doubts {
		err = cmp.Or(err, d.verdict())
	}
	return err
}

// A survey shows the names of both trees to the doubts.
type survey struct {
	*walk
	patterns Patterns

	mu     sync.Mutex
	doubts []*doubt
}

// visit reports whether a transfer would go into an entry.
func (s *survey) visit(relative string, isDir bool) bool {
	entry := newSubject(relative, isDir)
	decider := s.patterns.first(entry)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.doubts {
		d.note(relative, entry, decider)
	}
	return isDir && (decider == nil || decider.includes)
}

func (s *survey) localDir(bounds *boundary, relative string) error {
	entries, err := fromDisk(s.observer, func() ([]fs.DirEntry, error) { return os.ReadDir(filepath.Join(bounds.top, relative)) })
	for _, e := range entries {
		if below := path.Join(relative, e.Name()); s.visit(below, e.IsDir()) && bounds.check(below) == nil {
			s.directory(func() error { return s.localDir(bounds, below) })
		}
	}
	return err
}

func (s *survey) savedDir(tree *client.Subtree, top, relative string, dir *client.Info) error {
	listing, err := tree.List(s.ctx, path.Join(top, relative), dir)
	for _, child := range listing.Entries {
		if below := path.Join(relative, child.Name); checkName(relative, child.Name) == nil && s.visit(below, child.IsDir()) {
			s.directory(func() error { return s.savedDir(tree, top, below, child) })
		}
	}
	return err
}
