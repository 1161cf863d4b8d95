// Package roster brings groups and leavers in line with a directory's export. It reads the file (read.go),
// plans in pure code (plan.go), and carries the plan out with the public client.
//
//   - What cannot be understood is an error, and never counts as a person who has left.
//   - Only the groups that the caller names are changed, so no other is filled by a group of its name in the directory.
//   - Nobody is revoked for being absent unless he signs on, since build accounts are in no directory.
package roster

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"forkguard.dev/forkguard/internal/access/signon"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// A Format says how to read an export. A column that is left empty is found by its usual headings.
type Format struct {
	Domain                                 string // whose addresses stand for the names before the @
	UserColumn, GroupsColumn, StatusColumn string
	LeaverStatus                           []string // the values of StatusColumn that mean a leaver, if they are not plain
}

// A Roster is what an export says.
type Roster struct {
	People    map[string]*Person // by user name
	HasGroups bool               // it has such a column
	Nameless  int                // rows that name nobody
	domain    string
}

// A Person is all the rows that have one name.
type Person struct {
	HasLeft bool
	Groups  []string // as groupKey gives them
	lists   []string // cells of groups, until it is known what parts them
}

// The usual headings, as wordOf gives them. Of a user's columns the earliest here is taken, and of the others all are.
var (
	userHeadings     = []string{"email", "emailaddress", "primaryemail", "mail", "userprincipalname", "user", "username", "login", "uid", "samaccountname"}
	oneGroupHeadings = []string{"group", "groupname"} // whose cells are no lists
	groupsHeadings   = []string{"groups", "group", "groupname", "memberof"}
	activeHeadings   = []string{"status", "active", "enabled", "accountenabled"}
	inactiveHeadings = []string{"suspended", "disabled", "inactive", "deactivated"}
)

// The words of a status. A spreadsheet translates true and false.
var (
	yesWords  = []string{"true", "yes", "y", "1", "wahr", "vrai", "verdadero", "vero", "waar", "verdadeiro"}
	noWords   = []string{"false", "no", "n", "0", "falsch", "faux", "falso", "onwaar"}
	stayWords = []string{"active", "enabled", "staged", "provisioned", "pending", "recovery", "passwordexpired", "lockedout"}
	leftWords = []string{"inactive", "disabled", "suspended", "deactivated", "deprovisioned", "terminated", "archived", "deleted", "left"}
)

var aside = regexp.MustCompile(`\[.*\]|[^\pL\pN]`)

// wordOf makes "emailaddress" of "E-mail Address [Required]".
func wordOf(cell string) string { return strings.ToLower(aside.ReplaceAllString(cell, "")) }

// groupKey makes "release-team" of "Release Team".
func groupKey(name string) string {
	return strings.ToLower(norm.NFC.String(strings.Join(strings.Fields(trim(name)), "-")))
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// Read parses a table with a row of headings.
func Read(file []byte, f Format) (*Roster, error) {
	f.Domain = strings.ToLower(strings.TrimPrefix(f.Domain, "@"))
	text := decode(file)
	table, c, err := f.open(text)
	if err != nil {
		return nil, err
	}
	r := &Roster{People: map[string]*Person{}, HasGroups: len(c.groups) > 0, domain: f.Domain}
	for {
		row, err := table.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		isUnfinished := table.InputOffset() == int64(len(text)) && !strings.HasSuffix(text, "\n")
		if err := r.add(row, c, isUnfinished); err != nil {
			line, _ := table.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(r.People) == 0 {
		return nil, errors.New("it lists nobody")
	}
	r.splitLists()
	return r, nil
}

// preamble is what Excel and PowerShell put above the headings.
var preamble = regexp.MustCompile(`^("?sep=.|#TYPE ).*`)

func decode(file []byte) string {
	text := pasted.Text(file)
	if isUTF16 := slices.Contains(file, 0); !isUTF16 && !utf8.Valid(file) {
		text, _ = charmap.Windows1252.NewDecoder().String(strings.TrimPrefix(string(file), "\ufeff")) // It has a letter for every byte.
	}
	return preamble.ReplaceAllString(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "")
}

// columns are places in a row.
type columns struct {
	headings       []string
	user           int
	groups, status []int
	leaverStatus   []string
}

// open reads the headings, with the separator that gives most of them.
func (f Format) open(text string) (table *csv.Reader, c columns, err error) {
	for _, separator := range ",;\t" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		if row, err := reader.Read(); err == nil && len(row) > len(c.headings) {
			table, c.headings = reader, row
		}
	}
	find := func(given string, usual []string) (found []int) {
		if given != "" {
			usual = []string{wordOf(given)}
		}
		for _, wanted := range usual {
			for i, heading := range c.headings {
				if wordOf(heading) == wanted {
					found = append(found, i)
				}
			}
		}
		if given != "" && found == nil {
			err = fmt.Errorf("it has no column %q, but has: %.300s", given, strings.Join(c.headings, ", "))
		}
		return found
	}
	c.groups, c.status = find(f.GroupsColumn, groupsHeadings), find(f.StatusColumn, slices.Concat(activeHeadings, inactiveHeadings))
	for _, status := range f.LeaverStatus {
		c.leaverStatus = append(c.leaverStatus, wordOf(status))
	}
	switch users := find(f.UserColumn, userHeadings); {
	case err != nil:
	case users == nil:
		err = fmt.Errorf("its first line must have a heading such as email or user, or the one that --user-column gives, but has: %.300s", strings.Join(c.headings, ", "))
	case c.leaverStatus != nil && len(c.status) != 1:
		err = errors.New("say with --status-column which column --leaver-status is about")
	default:
		c.user = users[0]
	}
	return table, c, err
}

// add takes a short row, since spreadsheets leave out empty cells at the end.
func (r *Roster) add(row []string, c columns, isUnfinished bool) error {
	cell := func(i int) string {
		if i >= len(row) {
			return ""
		}
		return trim(row[i])
	}
	switch count := len(c.headings); {
	case trim(strings.Join(row, "")) == "":
		return nil
	case len(row) > count && trim(strings.Join(row[count:], "")) != "":
		return errors.New("it has more cells than there are headings")
	case len(row) < count && isUnfinished:
		return errors.New("the file seems cut short")
	case strings.Contains(cell(c.user), "@") && r.domain == "":
		return fmt.Errorf("%.100q is an address, so give your own domain with --domain", cell(c.user))
	case cell(c.user) == "":
		r.Nameless++
		return nil
	}
	hasLeft := false
	for _, i := range c.status {
		saysSo, err := c.meansLeft(c.headings[i], cell(i))
		if err != nil {
			return err
		}
		hasLeft = hasLeft || saysSo
	}
	name := r.keyOf(cell(c.user))
	p := r.People[name]
	if p == nil {
		p = &Person{HasLeft: hasLeft}
		r.People[name] = p
	}
	if p.HasLeft != hasLeft {
		return fmt.Errorf("%.100q is listed both as active and as not. If a newcomer has a leaver's name, revoke the leaver and take out that row", name)
	}
	for _, i := range c.groups {
		for _, match := range distinguishedName.FindAllStringSubmatch(cell(i), -1) {
			p.addGroup(match[1])
		}
		if rest := distinguishedName.ReplaceAllString(cell(i), ""); slices.Contains(oneGroupHeadings, wordOf(c.headings[i])) {
			p.addGroup(rest)
		} else {
			p.lists = append(p.lists, rest)
		}
	}
	return nil
}

// keyOf takes any name, since one that no sign-on gives may have been approved by hand.
func (r *Roster) keyOf(login string) string {
	name, _ := signon.UserName(login, r.domain)
	return name
}

// meansLeft does not guess what yes means under a heading that it does not know.
func (c columns) meansLeft(heading, status string) (bool, error) {
	word := wordOf(status)
	yesMeansLeft, yesMeansStays := slices.Contains(inactiveHeadings, wordOf(heading)), slices.Contains(activeHeadings, wordOf(heading))
	isYes, isNo := slices.Contains(yesWords, word), slices.Contains(noWords, word)
	switch {
	case c.leaverStatus != nil:
		return slices.Contains(c.leaverStatus, word), nil
	case slices.Contains(leftWords, word), isYes && yesMeansLeft, isNo && yesMeansStays:
		return true, nil
	case slices.Contains(stayWords, word), isYes && yesMeansStays, (isNo || word == "") && yesMeansLeft:
		return false, nil
	}
	return false, fmt.Errorf("%.100q under %.100q is no status such as active or suspended: give those of leavers with --leaver-status", status, heading)
}

// distinguishedName is a group as LDAP names it, with its own name as the submatch.
var distinguishedName = regexp.MustCompile(`(?i)\bCN=((?:\\.|[^,;|\n])+)(?:,\s*\w+=(?:\\.|[^,;|\n])+)*?(?:,\s*DC=[\w-]+)+`)

func (p *Person) addGroup(name string) {
	if key := groupKey(name); key != "" {
		p.Groups = append(p.Groups, key)
	}
}

// splitLists takes the separator that the file uses most. Any other is part of a name, as in "Fans, Release".
func (r *Roster) splitLists() {
	separator, most := "", -1
	for _, candidate := range []string{";", "\n", "|", ","} {
		count := 0
		for _, p := range r.People {
			count += strings.Count(strings.Join(p.lists, ""), candidate)
		}
		if count > most {
			separator, most = candidate, count
		}
	}
	for _, p := range r.People {
		for name := range strings.SplitSeq(strings.Join(p.lists, separator), separator) {
			p.addGroup(name)
		}
		p.lists = nil
	}
}
