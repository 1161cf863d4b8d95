package transfer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// Patterns choose entries as rsync's --exclude does. The first that matches decides.
type Patterns []pattern

type pattern struct {
	expression *regexp.Regexp
	includes   bool
	onlyDirs   bool
	onlyName   bool // it need not see the directories above an entry
	withDir    bool // it ends in "/***", which takes in the directory itself
}

// ParsePatterns takes them in the order of the command line.
func ParsePatterns(texts []string) (all Patterns, _ error) {
	for _, text := range texts {
		switch text {
		case "":
		case "!":
			all = nil
		default:
			p, err := parsePattern(text)
			if err != nil { // rsync would match nothing, and so delete what was meant to be kept
				return nil, fmt.Errorf("bad pattern %q: %w", text, err)
			}
			all = append(all, p)
		}
	}
	return all, nil
}

func parsePattern(text string) (p pattern, err error) {
	text, p.includes = strings.CutPrefix(text, "+ ")
	if !p.includes {
		text = strings.TrimPrefix(text, "- ")
	}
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
	var isMember [256]bool
	for _, item := range classItem.FindAllStringSubmatch(items, -1) {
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
	if len(all) == 0 {
		return false
	}
	whole := "/" + bytewise(relative)
	for _, p := range all {
		subject := whole
		if p.onlyName {
			subject = whole[strings.LastIndexByte(whole, '/'):]
		} else if p.withDir && isDir {
			subject += "/"
		}
		if (isDir || !p.onlyDirs) && p.expression.MatchString(subject) {
			return !p.includes
		}
	}
	return false
}
