package roster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/signon"
)

// An export often has several columns of names, and does not say which of them people sign on with. So a user is looked
// for in all of them. An address is one person's, so it is sure. A bare name beside an address may be anybody's.

// A mention is a cell that names a person.
type mention struct {
	name    string // as keyOf gives it
	cell    string
	heading string
	line    int
	isSure  bool
	person  *Person
}

func (m mention) String() string {
	return fmt.Sprintf("%.100q under %.100q in line %d", m.cell, m.heading, m.line)
}

// address finds one in a cell such as "Bob Best <bob@example.com>" or "SMTP:bob@example.com".
var address = regexp.MustCompile(`[^\s<>:;,()"|]+@[^\s<>:;,()"|']+`)

// keyOf takes any name, since one that no sign-on gives may have been approved by hand.
func (r *Roster) keyOf(login string) string {
	name, _ := signon.UserName(login, r.domain)
	return name
}

func (r *Roster) mentionsIn(cell, heading string, line int) (found []mention) {
	logins := address.FindAllString(cell, -1)
	if logins == nil && cell != "" {
		logins = []string{cell}
	}
	for _, login := range logins {
		login = strings.TrimPrefix(login, "'") // with which a spreadsheet marks text
		found = append(found, mention{name: r.keyOf(login), cell: login, heading: heading, line: line})
	}
	return found
}

func (m mention) isAddress() bool { return strings.Contains(m.cell, "@") }

// isLogin is false for a name such as "Bob Best" or `EXAMPLE\bob`, under which nobody signs on.
func (m mention) isLogin() bool { return m.isAddress() || !strings.ContainsAny(m.cell, " \u00a0\\") }

// namesOf returns all that a row may call its person.
func (r *Roster) namesOf(cell func(int) string, c columns, line int) (names []mention) {
	for _, i := range c.users {
		names = append(names, r.mentionsIn(cell(i), c.headings[i], line)...)
	}
	hasAddress := slices.ContainsFunc(names, mention.isAddress)
	for i := range names {
		names[i].isSure = names[i].isAddress() || !hasAddress
	}
	if c.isUserGiven && names != nil {
		return names
	}
	isOurs := func(m mention) bool { return m.isAddress() && !strings.Contains(m.name, "@") }
	if slices.ContainsFunc(names, isOurs) {
		return names
	}
	for _, m := range names { // He may sign on with the same name in our domain.
		if local, _, isForeign := strings.Cut(m.name, "@"); isForeign {
			m.name, m.isSure = local, false
			names = append(names, m)
		}
	}
	for i, heading := range c.headings { // Or with an address under a heading that is not known.
		if !slices.Contains(c.users, i) && !slices.Contains(c.groups, i) && strings.Contains(cell(i), "@") {
			names = append(names, r.mentionsIn(cell(i), heading, line)...)
		}
	}
	return names
}

const chooseColumn = "give --user-column with the heading of the names that people sign on with"

// match finds each user's person. One who was approved by hand may have capitals, or a whole address.
func (r *Roster) match(users []client.User, groups []string) (map[string]*Person, error) {
	users = slices.DeleteFunc(slices.Clone(users), isGone)
	people, taken := map[string]*Person{}, map[*Person]mention{}
	for _, u := range users {
		var first *mention
		for _, m := range r.mentions[r.keyOf(u.Name)] {
			switch other, isTaken := taken[m.person]; {
			case !m.isSure:
				continue
			case first != nil && !first.person.agreesWith(m.person, groups):
				return nil, fmt.Errorf("the user %q could be %v, or %v, and those rows differ: %s, or take out one of them", u.Name, *first, m, chooseColumn)
			case isTaken && other.name != m.name:
				return nil, fmt.Errorf("one person has the names of two users, %v and %v: %s", other, m, chooseColumn)
			case isTaken && first == nil:
				return nil, fmt.Errorf("%v could mean the user %q or another that is spelt almost so: revoke one of them", m, u.Name)
			case first == nil:
				first = &m
				people[u.Name] = m.person
			case first.person != m.person: // Either account may be his, so neither ID says anything.
				people[u.Name] = &Person{HasLeft: m.person.HasLeft, Groups: m.person.Groups}
			}
			taken[m.person] = m
		}
	}
	for _, u := range users {
		if people[u.Name] == nil {
			if err := r.checkAbsent(u, taken); err != nil {
				return nil, err
			}
		}
	}
	return people, nil
}

// checkAbsent fails if a user whom no row names for sure may have one all the same, and that would change his fate.
func (r *Roster) checkAbsent(u client.User, taken map[*Person]mention) error {
	signsOn := slices.Contains(u.Groups, signon.Group)
	matters := func(m mention) bool {
		_, isAnothers := taken[m.person]
		return !isAnothers && m.person.HasLeft != signsOn
	}
	for _, m := range r.mentions[r.keyOf(u.Name)] {
		if matters(m) {
			return fmt.Errorf("nothing was changed, since the user %q may or may not be %v: %s, or revoke that user yourself if he or she has left", u.Name, m, chooseColumn)
		}
	}
	if !signsOn {
		return nil
	}
	if i := slices.IndexFunc(r.unnamed, matters); i >= 0 {
		return fmt.Errorf("nothing was changed, since the user %q is not in the file, but may be the person who has only %v: %s, or take out such rows",
			u.Name, r.unnamed[i], chooseColumn)
	}
	return nil
}

func (p *Person) agreesWith(other *Person, groups []string) bool {
	differs := func(group string) bool {
		return slices.Contains(p.Groups, groupKey(group)) != slices.Contains(other.Groups, groupKey(group))
	}
	return p.HasLeft == other.HasLeft && !slices.ContainsFunc(groups, differs)
}
