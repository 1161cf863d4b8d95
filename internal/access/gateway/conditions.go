package gateway

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

var errCondition = refusal{http.StatusPreconditionFailed, "the file is not as the request's condition says"}

// An ifList is one list of WebDAV's If header. It holds if all its terms do, and the header if any list does.
type ifList struct {
	url   string // or "" for the request's own
	terms []ifTerm
}

// An ifTerm has a lock's token or an ETag.
type ifTerm struct {
	isNegated   bool
	token, etag string
}

const termSyntax = `\s*((?i)not)?\s*(?:<([^<>]+)>|\[\s*((?:W/)?"[^"]*"|[^\]"]+)\s*\])`

var (
	termPattern = regexp.MustCompile(termSyntax)
	listPattern = regexp.MustCompile(`^\s*(?:<([^<>]+)>)?\s*\(((?:` + termSyntax + `)+)\s*\)[\s,]*`)
)

// parseIf also returns all the tokens in the header, since to name one anywhere is to submit it (RFC 4918, 10.4.1).
func parseIf(header string) (lists []ifList, tokens []string, err error) {
	var list ifList
	for rest := strings.TrimSpace(header); rest != ""; {
		found := listPattern.FindStringSubmatch(rest)
		if found == nil {
			return nil, nil, refusal{http.StatusBadRequest, "the If header is malformed"}
		}
		if rest, list.terms = rest[len(found[0]):], nil; found[1] != "" {
			list.url = found[1]
		}
		for _, term := range termPattern.FindAllStringSubmatch(found[2], -1) {
			list.terms = append(list.terms, ifTerm{term[1] != "", term[2], term[3]})
			if term[2] != "" {
				tokens = append(tokens, term[2])
			}
		}
		lists = append(lists, list)
	}
	return lists, tokens, nil
}

// A condition is a request's, as it is being judged.
type condition struct {
	*exchange
	checks []client.Change // that keep it true until the save
}

// look returns what a name leads to, and has the save rest on that.
func (c *condition) look(name string) (found entry, isThere bool, err error) {
	found, err = c.find(name)
	switch {
	case err == nil:
		c.checks = append(c.checks, client.Check(found.path).IfVersion(found.Version))
		return found, true, nil
	case !errors.Is(err, client.ErrNotExist) && !errors.Is(err, client.ErrNotDir):
		return found, false, err
	case found.path != "":
		c.checks = append(c.checks, client.Check(found.path).IfAbsent())
	}
	return found, false, nil
}

// checkHTTP judges the headers of HTTP itself.
func (c *condition) checkHTTP(name string) error {
	header := c.request.Header
	match, noneMatch := header.Values("If-Match"), header.Values("If-None-Match")
	since, dateErr := http.ParseTime(header.Get("If-Unmodified-Since"))
	if match == nil && noneMatch == nil && dateErr != nil {
		return nil
	}
	found, isThere, err := c.look(name)
	switch {
	case err != nil:
		return err
	case match != nil && !(isThere && found.isAmong(match, false)), isThere && found.isAmong(noneMatch, true):
		return errCondition
	case isThere && match == nil && dateErr == nil && found.ModTime.Truncate(time.Second).After(since):
		return errCondition
	}
	return nil
}

// checkIf judges WebDAV's header, for a request that is for name and does the touches.
func (c *condition) checkIf(name string, held []lock, touches []touch) error {
	before := len(c.checks)
	for _, list := range c.lists {
		c.checks = c.checks[:before]
		if holds, err := c.holds(list, name, held, touches); holds || err != nil {
			return err
		}
	}
	if len(c.lists) > 0 {
		return errCondition
	}
	return nil
}

func (c *condition) holds(list ifList, name string, held []lock, touches []touch) (bool, error) {
	if list.url != "" {
		var err error
		if name, err = c.nameOfURL(list.url); err != nil {
			return false, nil
		}
		touches = nil
	}
	for _, term := range list.terms {
		matches, err := c.matches(term, name, held, touches)
		if err != nil || matches == term.isNegated {
			return false, err
		}
	}
	return true, nil
}

// matches also takes the token of any lock that guards the touches, since clients often leave out the URL of a destination or a directory.
func (c *condition) matches(term ifTerm, name string, held []lock, touches []touch) (bool, error) {
	if term.etag != "" {
		found, isThere, err := c.look(name)
		return isThere && term.etag == found.etag(), err
	}
	i := slices.IndexFunc(held, func(l lock) bool { return l.Token == term.token })
	if i < 0 || slices.ContainsFunc(touches, held[i].guards) {
		return i >= 0, nil
	}
	found, err := c.find(name)
	if err != nil && !isAbsence(err) {
		return false, err
	}
	return c.coversEntry(held[i], found)
}
