// Package roster brings groups and leavers in line with a directory's export. It reads the file (read.go),
// plans in pure code (plan.go), and carries the plan out with the public client.
//
//   - What cannot be understood is an error, and never counts as a person who has left.
//   - Only the groups that the caller names are changed, so a group that somebody makes in the directory gives no right here.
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
}

// A Roster is what an export says.
type Roster struct {
	People    map[string]*Person // by user name
	HasGroups bool               // it has such a column
}

// A Person is all the rows that have one name.
type Person struct {
	HasLeft bool
	Groups  []string // as groupKey gives them
}

// The usual headings, as wordOf gives them. An earlier one is preferred.
var (
	userHeadings     = []string{"email", "emailaddress", "primaryemail", "mail", "userprincipalname", "user", "username", "login", "uid", "samaccountname"}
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
	r := &Roster{People: map[string]*Person{}, HasGroups: c.groups >= 0}
	for {
		row, err := table.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		isUnfinished := table.InputOffset() == int64(len(text)) && !strings.HasSuffix(text, "\n")
		if err := r.add(row, c, f.Domain, isUnfinished); err != nil {
			line, _ := table.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(r.People) == 0 {
		return nil, errors.New("it lists nobody")
	}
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

// columns are places in a row, or -1.
type columns struct {
	count, user, groups, status int
	yesMeansLeft                bool
}

// open reads the headings, with the separator that gives most of them.
func (f Format) open(text string) (table *csv.Reader, c columns, err error) {
	var headings []string
	for _, separator := range ",;\t" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		if row, err := reader.Read(); err == nil && len(row) > len(headings) {
			table, headings = reader, row
		}
	}
	find := func(given string, usual []string) int {
		if given != "" {
			usual = []string{wordOf(given)}
		}
		for _, wanted := range usual {
			if i := slices.IndexFunc(headings, func(heading string) bool { return wordOf(heading) == wanted }); i >= 0 {
				return i
			}
		}
		if given != "" {
			err = fmt.Errorf("it has no column %q, but has: %.300s", given, strings.Join(headings, ", "))
		}
		return -1
	}
	c = columns{count: len(headings), user: find(f.UserColumn, userHeadings), groups: find(f.GroupsColumn, groupsHeadings)}
	c.status = find(f.StatusColumn, slices.Concat(activeHeadings, inactiveHeadings))
	c.yesMeansLeft = c.status >= 0 && slices.Contains(inactiveHeadings, wordOf(headings[c.status]))
	if err == nil && c.user < 0 {
		err = fmt.Errorf("its first line must have a heading such as email or user, or the one that --user-column gives, but has: %.300s", strings.Join(headings, ", "))
	}
	return table, c, err
}

// add takes a short row, since spreadsheets leave out empty cells at the end.
func (r *Roster) add(row []string, c columns, domain string, isUnfinished bool) error {
	cell := func(i int) string {
		if i < 0 || i >= len(row) {
			return ""
		}
		return trim(row[i])
	}
	switch {
	case trim(strings.Join(row, "")) == "":
		return nil
	case len(row) > c.count && trim(strings.Join(row[c.count:], "")) != "":
		return errors.New("it has more cells than there are headings")
	case len(row) < c.count && isUnfinished:
		return errors.New("the file seems cut short")
	case strings.Contains(cell(c.user), "@") && domain == "":
		return fmt.Errorf("%.100q is an address, so give your own domain with --domain", cell(c.user))
	case cell(c.user) == "":
		return nil
	}
	hasLeft, err := c.hasLeft(cell(c.status))
	if err != nil {
		return err
	}
	name, _ := signon.UserName(cell(c.user), domain) // One that no sign-on gives may have been approved by hand.
	p := r.People[name]
	if p == nil {
		p = &Person{HasLeft: hasLeft}
		r.People[name] = p
	}
	if p.HasLeft != hasLeft {
		return fmt.Errorf("%.100q is listed both as active and as not. If a newcomer has a leaver's name, revoke the leaver and take out that row", name)
	}
	p.Groups = append(p.Groups, groupsOf(cell(c.groups))...)
	return nil
}

func (c columns) hasLeft(status string) (bool, error) {
	switch word := wordOf(status); {
	case c.status < 0, slices.Contains(stayWords, word), word == "" && c.yesMeansLeft:
		return false, nil
	case slices.Contains(leftWords, word):
		return true, nil
	case slices.Contains(yesWords, word):
		return c.yesMeansLeft, nil
	case slices.Contains(noWords, word):
		return !c.yesMeansLeft, nil
	}
	return false, fmt.Errorf("%.100q is no status such as active or suspended", status)
}

// distinguishedName is a group as LDAP names it, with its own name as the submatch.
var distinguishedName = regexp.MustCompile(`(?i)\bCN=((?:\\.|[^,;|\n])+)(?:,\s*\w+=(?:\\.|[^,;|\n])+)*?(?:,\s*DC=[\w-]+)+`)

func groupsOf(cell string) (groups []string) {
	for _, match := range distinguishedName.FindAllStringSubmatch(cell, -1) {
		groups = append(groups, groupKey(match[1]))
	}
	for _, name := range strings.FieldsFunc(distinguishedName.ReplaceAllString(cell, ""), func(r rune) bool { return strings.ContainsRune(",;|\n", r) }) {
		if key := groupKey(name); key != "" {
			groups = append(groups, key)
		}
	}
	return groups
}
