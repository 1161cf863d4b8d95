package signon

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Demands give, for each of some claims, the values of which it must have one.
type Demands map[string]Values

// Values are exact, but for a * at the end, after a slash or a colon. That stands for any text.
type Values []string

func isPattern(value string) bool { return strings.HasSuffix(value, "*") }

var wellFormedValue = regexp.MustCompile(`^[^*]+([/:]\*)?$`)

// UnmarshalTOML takes one value, or a list.
func (v *Values) UnmarshalTOML(data any) error {
	for _, element := range asList(data) {
		text, isScalar := textOf(element)
		if !isScalar || !wellFormedValue.MatchString(text) {
			return fmt.Errorf(`%q cannot be a claim's value: give exact text, or a start such as "refs/tags/*"`, fmt.Sprint(element))
		}
		*v = append(*v, text)
	}
	if len(*v) == 0 {
		return errors.New("a claim needs a value")
	}
	return nil
}

func asList(value any) []any {
	if list, ok := value.([]any); ok {
		return list
	}
	return []any{value}
}

// textOf makes 7 and "7" equal, and true and "true". Providers differ in which they send.
func textOf(value any) (text string, isScalar bool) {
	switch value.(type) {
	case string, bool, int64, json.Number:
		return fmt.Sprint(value), true
	}
	return "", false
}

func (v Values) accept(value any) bool {
	text, isScalar := textOf(value)
	return isScalar && slices.ContainsFunc(v, func(wanted string) bool {
		start, isPattern := strings.CutSuffix(wanted, "*")
		return text == wanted || isPattern && strings.HasPrefix(text, start)
	})
}

// check passes a claim that is a list if any of its elements would pass. It tells nobody what is demanded.
func (d Demands) check(token *identity) error {
	for _, name := range slices.Sorted(maps.Keys(d)) {
		value, isThere := token.claims[name]
		if !isThere {
			return refusef("the claim %s is missing", name)
		}
		if !slices.ContainsFunc(asList(value), d[name].accept) {
			return refusef("the claim %s is %q, which is not admitted", name, fmt.Sprint(value))
		}
	}
	return nil
}

// plainName has no letter that looks like another's, and no plus, with which one mailbox has many addresses.
var plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// UserName returns the name of the user who has a login name or an e-mail address. An address in the home domain loses that.
func UserName(login, homeDomain string) (name string, ok bool) {
	login = strings.Map(func(r rune) rune { // Unicode's own rules make a k of the Kelvin sign.
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, login)
	local, domain, isAddress := strings.Cut(login, "@")
	if isAddress && domain == homeDomain {
		login = local
	}
	return login, plainName.MatchString(local) && (!isAddress || plainName.MatchString(domain))
}
