// Package roster brings groups and leavers in line with a directory's export. It reads the file (read.go),
// finds each user's row (names.go), plans in pure code (plan.go), and carries the plan out with the public client (do.go).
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
	People    map[string]*Person // by all of a person's names, with spaces between them
	HasGroups bool               // it has such a column
	HasStatus bool
	Nameless  int // rows that name nobody
	// Earlier is for the caller to set, before it plans.
	Earlier Seen

	domain    string
	idHeading string               // as wordOf gives it
	mentions  map[string][]mention // by name
	unnamed   []mention            // one for each row that has no login
}

// A Person is all the rows that have the same names.
type Person struct {
	HasLeft bool
	ID      string   // of the account in the directory, if the file has that
	Groups  []string // as groupKey gives them
	lists   []string // cells of groups, until it is known what parts them
}

// The usual headings, as wordOf gives them. All the columns that have one are taken.
var (
	userHeadings = []string{"email", "emailaddress", "primaryemail", "primaryemailaddress", "primarysmtpaddress", "workemail", "useremail", "mail",
		"userprincipalname", "upn", "login", "userlogin", "username", "user", "uid", "samaccountname"}
	oneGroupHeadings = []string{"group", "groupname"} // whose cells are no lists
	groupsHeadings   = []string{"groups", "group", "groupname", "memberof"}
	activeHeadings   = []string{"status", "accountstatus", "userstatus", "signinstatus", "active", "isactive", "enabled", "isenabled", "accountenabled", "signinallowed"}
	inactiveHeadings = []string{"suspended", "disabled", "inactive", "deactivated", "archived", "blocked", "blockcredential", "blocksignin", "signinblocked"}
	idHeadings       = []string{"objectid", "objectguid", "id", "userid"} // of which the earliest here is taken
)

// statusLike is a heading that may say who has left, and surelyStatusLike one that may do so even beside a usual one.
var (
	statusLike       = regexp.MustCompile(`status|a[ck]tiv(e|o|a|iert)?$|actif|enabled|^(account|user|employment)state$|block|bloq|gesperrt|disabl|suspen|deactivat|deaktiv|archiv|terminat|deleted|leav|^left`)
	surelyStatusLike = regexp.MustCompile(`^(is|account|user)*(disabled|suspended|deactivated|blocked|archived|terminated|deleted)$|^employ(ment|ee)status$`)
)

// opaqueID is one that no spreadsheet has made of a row's number, or rounded.
var opaqueID = regexp.MustCompile(`^[\w-]{16,}$`)

// The words of a status. A spreadsheet translates true and false.
var (
	yesWords  = []string{"true", "yes", "y", "1", "wahr", "vrai", "verdadero", "vero", "waar", "verdadeiro"}
	noWords   = []string{"false", "no", "n", "0", "falsch", "faux", "falso", "onwaar"}
	stayWords = []string{"active", "enabled", "staged", "provisioned", "pending", "recovery", "pendinguseraction", "passwordreset", "passwordexpired", "lockedout", "allowed"}
	leftWords = []string{"inactive", "disabled", "suspended", "deactivated", "deprovisioned", "terminated", "archived", "deleted", "left", "blocked"}
)

var aside = regexp.MustCompile(`\[.*\]|[^\pL\pN]`)

// wordOf makes "emailaddress" of "E-mail Address [Required]".
func wordOf(cell string) string { return strings.ToLower(aside.ReplaceAllString(cell, "")) }

// groupKey makes "release-team" of "Release Team".
func groupKey(name string) string {
	return strings.ToLower(norm.NFKC.String(strings.Join(strings.Fields(trim(name)), "-")))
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
	r := &Roster{People: map[string]*Person{}, HasGroups: len(c.groups) > 0, HasStatus: len(c.status) > 0, domain: f.Domain, mentions: map[string][]mention{}}
	if len(c.ids) > 0 {
		r.idHeading = wordOf(c.headings[c.ids[0]])
	}
	for {
		row, err := table.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		isUnfinished := table.InputOffset() == int64(len(text)) && !strings.HasSuffix(text, "\n")
		line, _ := table.FieldPos(0)
		if err := r.add(row, c, line, isUnfinished); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(r.People) == 0 {
		return nil, errors.New("it lists nobody")
	}
	if len(r.unnamed)-r.Nameless > len(r.People)/2 && !c.isUserGiven {
		i := slices.IndexFunc(r.unnamed, func(m mention) bool { return m.cell != "" })
		return nil, fmt.Errorf("most of its names are no logins, such as %v: %s", r.unnamed[i], chooseColumn)
	}
	r.splitLists()
	r.dropFalseIDs()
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
	headings                   []string
	users, groups, status, ids []int
	isUserGiven, isStatusGiven bool
	leaverStatus               []string
}

// maxTitleRows may stand above the headings.
const maxTitleRows = 10

// readHeadings passes over titles, which are rows of one cell at most above a row of several.
func readHeadings(text string, separator rune) (*csv.Reader, []string) {
	open := func() *csv.Reader {
		table := csv.NewReader(strings.NewReader(text))
		table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace = separator, -1, separator != '\t'
		return table
	}
	table := open()
	for range maxTitleRows + 1 {
		row, err := table.Read()
		if err != nil {
			break
		}
		if filled := slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return trim(cell) == "" }); len(filled) > 1 {
			return table, row
		} else if len(filled) == 1 && (slices.Contains(userHeadings, wordOf(filled[0])) || address.FindString(filled[0]) == trim(filled[0])) {
			break
		}
	}
	table = open()
	row, _ := table.Read() // With none, the caller finds no heading.
	return table, row
}

// open reads the headings, with the separator that gives most of them.
func (f Format) open(text string) (table *csv.Reader, c columns, err error) {
	hasUser := func(row []string) bool {
		return slices.ContainsFunc(row, func(heading string) bool {
			return slices.Contains(userHeadings, wordOf(heading)) || f.UserColumn != "" && wordOf(heading) == wordOf(f.UserColumn)
		})
	}
	for _, separator := range ",;\t" {
		reader, row := readHeadings(text, separator)
		if hasUser(row) == hasUser(c.headings) && len(row) > len(c.headings) || hasUser(row) && !hasUser(c.headings) {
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
	c.users, c.ids, c.isUserGiven = find(f.UserColumn, userHeadings), find("", idHeadings), f.UserColumn != ""
	switch {
	case err != nil:
	case c.users == nil:
		err = fmt.Errorf("its first line must have a heading such as email or user, or the one that --user-column gives, but has: %.300s", strings.Join(c.headings, ", "))
	case c.leaverStatus != nil && len(c.status) != 1:
		err = errors.New("say with --status-column which column --leaver-status is about")
	}
	c.isStatusGiven = f.StatusColumn != "" || f.LeaverStatus != nil
	return table, c, err
}

// checkUnknownStatus refuses a cell that may call its person a leaver, in a column that is not taken for the status.
func (c columns) checkUnknownStatus(i int, cell string) error {
	if c.isStatusGiven || cell == "" || slices.Contains(c.status, i) || slices.Contains(c.users, i) || slices.Contains(c.groups, i) {
		return nil
	}
	heading, word := wordOf(c.headings[i]), wordOf(cell)
	saysLeft := slices.Contains(leftWords, word)
	mayMatter := len(c.status) == 0 && (saysLeft || statusLike.MatchString(heading) && !slices.Contains(stayWords, word)) ||
		surelyStatusLike.MatchString(heading) && (saysLeft || slices.Contains(yesWords, word))
	if mayMatter {
		return fmt.Errorf("%.100q under %.100q may say who has left: name the column that does with --status-column, and its values for leavers with --leaver-status", cell, c.headings[i])
	}
	return nil
}

// add takes a short row, since spreadsheets leave out empty cells at the end.
func (r *Roster) add(row []string, c columns, line int, isUnfinished bool) error {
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
	}
	names := r.namesOf(cell, c, line)
	var own []string
	for _, m := range names {
		if m.isSure && m.isAddress() && r.domain == "" {
			return fmt.Errorf("%.100q is an address, so give your own domain with --domain", m.cell)
		}
		if m.isSure && !slices.Contains(own, m.name) {
			own = append(own, m.name)
		}
	}
	hasLeft := false
	for i := range c.headings {
		err := c.checkUnknownStatus(i, cell(i))
		if slices.Contains(c.status, i) {
			var saysSo bool
			saysSo, err = c.meansLeft(c.headings[i], cell(i))
			hasLeft = hasLeft || saysSo
		}
		if err != nil && own != nil {
			return err
		}
	}
	name := strings.Join(own, " ")
	p := r.People[name]
	if p == nil {
		p = &Person{HasLeft: hasLeft}
		r.introduce(p, names, mention{heading: c.headings[c.users[0]], line: line})
	}
	if own == nil {
		r.Nameless++
		return nil
	}
	r.People[name] = p
	if len(c.ids) > 0 && opaqueID.MatchString(cell(c.ids[0])) {
		if id := strings.ToLower(cell(c.ids[0])); p.ID == "" || p.ID == id {
			p.ID = id
		} else { // They are those of memberships, or of two accounts.
			r.idHeading = ""
		}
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

// introduce records where a person is named. blank stands for a row that has no name.
func (r *Roster) introduce(p *Person, names []mention, blank mention) {
	for _, m := range names {
		m.person = p
		r.mentions[m.name] = append(r.mentions[m.name], m)
	}
	if !slices.ContainsFunc(names, func(m mention) bool { return m.isSure && m.isLogin() }) {
		if len(names) > 0 && names[0].isSure {
			blank = names[0]
		}
		blank.person = p
		r.unnamed = append(r.unnamed, blank)
	}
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

// dropFalseIDs forgets a column of IDs unless it has one for each person. It may be about groups, or memberships.
func (r *Roster) dropFalseIDs() {
	owners := map[string]bool{}
	for _, p := range r.People {
		if owners[p.ID] {
			r.idHeading = ""
		}
		owners[p.ID] = p.ID != ""
	}
	if r.idHeading == "" {
		for _, p := range r.People {
			p.ID = ""
		}
	}
}
