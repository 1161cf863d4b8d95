package transfer

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Patterns choose entries as rsync's --exclude does. The first that matches decides.
//
// A pattern that matches nothing lets a secret be saved, or --delete remove what was meant to be kept. So unlike
// rsync, we refuse one that is mistyped: by its text where that shows it (typos.go), and else by the trees (doubts.go).
type Patterns []pattern

type pattern struct {
	index      int    // among the texts that were given
	text       string // as it was given
	glob       string // without "+ " or "- "
	expression *regexp.Regexp
	includes   bool
	onlyDirs   bool
	onlyName   bool // it need not see the directories above an entry
	withDir    bool // it ends in "/***", which takes in the directory itself
}

// A PatternError refuses a pattern.
type PatternError struct {
	Index  int // among the texts that ParsePatterns was given
	Text   string
	Reason error
}

func (e *PatternError) Error() string { return fmt.Sprintf("bad pattern %.200q: %v", e.Text, e.Reason) }

func (p *pattern) refusal(reason error) error { return &PatternError{p.index, p.text, reason} }

// Each entry is held against every pattern, so there are limits.
const (
	maxPatterns      = 10_000
	maxPatternLength = 4096
)

// ParsePatterns takes them in the order of the command line. Its error is a *PatternError.
func ParsePatterns(texts []string) (all Patterns, _ error) {
	if len(texts) > maxPatterns {
		return nil, &PatternError{maxPatterns, texts[maxPatterns], fmt.Errorf("there may be at most %d patterns", maxPatterns)}
	}
	for i, text := range texts {
		glob, includes := strings.CutPrefix(text, "+ ")
		if !includes {
			glob = strings.TrimPrefix(text, "- ")
		}
		if err := checkSpelling(glob); err != nil {
			return nil, &PatternError{i, text, err}
		}
		p, err := compile(glob)
		if err != nil {
			return nil, &PatternError{i, text, err}
		}
		p.index, p.text, p.includes = i, text, includes
		all = append(all, p)
	}
	if err := all.checkExceptions(); err != nil {
		return nil, err
	}
	return all, nil
}

func compile(glob string) (p pattern, err error) {
	p.glob = glob
	text := norm.NFC.String(glob)
	text, p.onlyDirs = strings.CutSuffix(text, "/")
	p.withDir = strings.HasSuffix(text, "***")
	p.onlyName = !strings.Contains(text, "/") && !strings.Contains(text, "**")
	start := "/"
	if rest, isAnchored := strings.CutPrefix(text, "/"); isAnchored {
		start = "^/"
		text = rest
	} else if strings.HasPrefix(text, "**") {
		start = "^"
	}
	body := regexp.QuoteMeta(bytewise(text))
	if strings.ContainsAny(text, "*?[") { // only then is a backslash an escape
		if body, err = translate(text); err != nil {
			return p, err
		}
	}
	p.expression, err = regexp.Compile("(?s)" + start + body + "$")
	return p, err
}

// bytewise makes a character of each byte, since names need not be UTF-8.
func bytewise(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return text
	}
	runes := make([]rune, len(text))
	for i := range runes {
		runes[i] = rune(text[i])
	}
	return string(runes)
}

var (
	globToken = regexp.MustCompile(`(?s)\*+|\\.|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|.`)
	classItem = regexp.MustCompile(`(?s)(\[:[a-z]+:\])|\\?(.)(?:-\\?(.))?`)
)

// translate returns the regular expression for a pattern with wildcards.
func translate(glob string) (string, error) {
	var out strings.Builder
	for _, token := range globToken.FindAllString(bytewise(glob), -1) {
		switch {
		case token == "*":
			out.WriteString("[^/]*")
		case token[0] == '*':
			out.WriteString(".*")
		case token == "?":
			out.WriteString("[^/]")
		case token == `\`:
			return "", errors.New("it ends in a backslash")
		case token[0] == '[':
			class, err := translateClass(token)
			if err != nil {
				return "", err
			}
			out.WriteString(class)
		default:
			out.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	return out.String(), nil
}

// translateClass lists the bytes that a class matches, of which a slash is never one.
func translateClass(token string) (string, error) {
	items := strings.TrimSuffix(token[1:], "]")
	isNegated := strings.HasPrefix(items, "!") || strings.HasPrefix(items, "^")
	if isNegated {
		items = items[1:]
	}
	if items == "" {
		return "", errors.New(`a "[" is not closed; write "\[" for that character`)
	}
	if strings.ContainsFunc(items, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return "", errors.New("brackets match one byte, so they take only ASCII; write a pattern for each other character")
	}
	var isMember [256]bool
	for _, item := range classItem.FindAllStringSubmatch(items, -1) {
		if item[3] != "" && item[3] < item[2] {
			return "", fmt.Errorf(`the range %s runs backwards; write "\-" for that character`, item[0])
		}
		holds := func(c string) bool { return c == item[2] || item[2] < c && c <= item[3] }
		if item[1] != "" {
			named, err := regexp.Compile("[" + item[1] + "]")
			if err != nil {
				return "", fmt.Errorf("there is no class %s", item[1])
			}
			holds = named.MatchString
		}
		for b := range isMember {
			isMember[b] = isMember[b] || holds(string(rune(b)))
		}
	}
	out := `[\x{100}` // which no name holds, so that the class is not empty
	for b := range isMember {
		if b != '/' && isMember[b] != isNegated {
			out += fmt.Sprintf(`\x%02x`, b)
		}
	}
	return out + "]", nil
}

// Match reports whether an entry is excluded, given its path from the top of the tree. The caller looks at nothing below one that is.
func (all Patterns) Match(relative string, isDir bool) bool {
	if name := filepath.Base(relative); strings.HasPrefix(name, ".") && fold(name) == SyncCorner {
		return true
	}
	if len(all) == 0 {
		return false
	}
	p := all.first(newSubject(filepath.ToSlash(relative), isDir))
	return p != nil && !p.includes
}

// first returns the pattern that decides, or nil.
func (all Patterns) first(s subject) *pattern {
	for i := range all {
		if all[i].matches(s) {
			return &all[i]
		}
	}
	return nil
}

// A subject is an entry as patterns see it. They are composed (NFC), and a name that looks the same may not be, as on a Mac.
type subject struct {
	path, composed string
	isDir          bool
}

func newSubject(relative string, isDir bool) subject {
	return subject{"/" + bytewise(relative), "/" + bytewise(norm.NFC.String(relative)), isDir}
}

func (p *pattern) matches(s subject) bool {
	if p.onlyDirs && !s.isDir {
		return false
	}
	return p.matchesPath(s.path, s.isDir) || s.composed != s.path && p.matchesPath(s.composed, s.isDir)
}

func (p *pattern) matchesPath(path string, isDir bool) bool {
	if p.onlyName {
		path = path[strings.LastIndexByte(path, '/'):]
	} else if p.withDir && isDir {
		path += "/"
	}
	return p.expression.MatchString(path)
}
