package transfer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// unseen is the class of the characters that nobody sees at the edge of a name.
const unseen = `[\pZ\p{Cf}]`

// typos are the ways in which a pattern's text shows that it would not match what was meant. The first that fits is named.
// They see a pattern with its brackets blanked, so those can spell any such name that is really meant.
var typos = []struct {
	sign   *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`^$`), `it is empty, as if a variable were not set`},
	{regexp.MustCompile(`[\r\n\x{FEFF}]`), `it holds a line's end or a byte order mark; give a list to --exclude-from`},
	{regexp.MustCompile(`[\p{Cc}\x{200B}\x{2060}\x{AD}]`), `it holds a tab or another character that cannot be seen; write "*" in its place if a name has one`},
	{regexp.MustCompile(`(^|/)` + unseen + `|` + unseen + `(/|$)`), `a name in it starts or ends with a space, or a character that cannot be seen; write "[ ]" if that is meant`},
	{regexp.MustCompile(`^!$`), `rsync would forget the patterns before it; leave out those that are not meant`},
	{regexp.MustCompile(`^!`), `an exception is written "+ NAME", before the pattern that it overrides; write "[\!]" for that character`},
	{regexp.MustCompile(`^-`), `it looks like a flag, as if the pattern before it were missing; write "[-]" for that character`},
	{regexp.MustCompile(`^["'\x60\p{Pi}„].*["'\x60\p{Pi}\p{Pf}][,;]?$`), `the quotes are part of it; leave them out`},
	{regexp.MustCompile(`\pZ#(\D|$)`), `a comment needs a line of its own; write "[#]" for that character`},
	{regexp.MustCompile(`^(~|\$HOME|\$PWD|%\w+%|[A-Za-z]:)[/\\]|\$\{`), `it is not a path on this machine: a pattern starts from the top of the tree, as "/build" does`},
	{regexp.MustCompile(`\\`), `write "/" between names, "*" for any characters, and brackets around a special one, as in "[*]" or "[\\]"`},
	{regexp.MustCompile(`\{[^{}]*(,|\.\.)[^{}]*\}`), `braces are not expanded; write a pattern for each choice, or "[{]" for that character`},
	{regexp.MustCompile(`\([^()]*\|[^()]*\)|[@!]\(.*\)`), `parentheses make no choice; write a pattern for each, or "[(]" for that character`},
	{regexp.MustCompile(`^/$|//|(^|/)\.\.?(/|$)`), `no path in a tree has ".", ".." or an empty name; write "/build" for build at the top`},
}

// listInBrackets is the sign of a class that was meant for a list of words, as in JSON.
var listInBrackets = regexp.MustCompile(`^\[(.*".+".*|.*'.+'.*|.*[a-z]{2} *[,|] *[^]]{2}.*|.*\*\.\w.*)\]$`)

// checkSpelling refuses a pattern that can be seen to be mistyped.
func checkSpelling(glob string) error {
	if len(glob) > maxPatternLength {
		return fmt.Errorf("it is longer than %d bytes", maxPatternLength)
	}
	if slices.ContainsFunc(globToken.FindAllString(glob, -1), listInBrackets.MatchString) {
		return errors.New("brackets match one character, and hold no list; give each pattern by itself, or on a line of its own")
	}
	blanked := blankBrackets(glob)
	for _, typo := range typos {
		if typo.sign.MatchString(blanked) {
			return errors.New(typo.advice)
		}
	}
	return nil
}

// blankBrackets puts as many underscores in place of each class, and of each bracket that is escaped.
func blankBrackets(glob string) string {
	hasWildcards := strings.ContainsAny(glob, "*?[") // only then is a backslash an escape
	return globToken.ReplaceAllStringFunc(glob, func(token string) string {
		if hasWildcards && (token[0] == '[' || token == `\[` || token == `\]`) {
			return strings.Repeat("_", len(token))
		}
		return token
	})
}

// checkExceptions refuses one that comes too late to have any effect, as it would in the order of a .gitignore.
func (all Patterns) checkExceptions() error {
	for i, p := range all {
		if p.includes && (i == len(all)-1 || all[:i].coverAllOf(p)) {
			return p.refusal(errors.New("an exception must come before the pattern that it overrides, since the first that matches decides"))
		}
	}
	return nil
}

// coverAllOf reports whether p is a plain name or path that is excluded both at the top and below, wherever it can match.
func (all Patterns) coverAllOf(p pattern) bool {
	if strings.ContainsAny(p.glob, "*?[") {
		return false
	}
	relative := strings.Trim(p.glob, "/")
	isAnchored := p.glob[0] == '/'
	return all.Match(relative, p.onlyDirs) && (isAnchored || all.Match("below/"+relative, p.onlyDirs))
}
