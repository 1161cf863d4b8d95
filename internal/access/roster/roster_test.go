package roster

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"forkguard.dev/forkguard/client"
)

func encode(e encoding.Encoding, text string) string {
	text, _ = e.NewEncoder().String(text)
	return text
}

var ours = Format{Domain: "example.com"}

func TestExportsAsTheyAreSaved(t *testing.T) {
	want := map[string]*Person{"bob": {Groups: []string{"release", "qualité-team"}}, "eve@partner.example": {}, "dave": {HasLeft: true}}
	for name, file := range map[string]string{
		"plain":              "email,groups,status\nbob@example.com,release;qualité-team,active\neve@partner.example,,active\ndave@example.com,,suspended\n",
		"Excel's UTF-8":      "\ufeff\"E-mail\",Name,Groups,Active\r\nBob@Example.com ,\"B, \"\"Bob\"\"\",\"Release, Qualité Team\",TRUE\r\neve@partner.example,,,TRUE\r\ndave,,,FALSE\r\n,,,\r\n,,,\r\n",
		"Excel in Germany":   encode(charmap.Windows1252, "Mail;Groups;Enabled;\r\nbob@example.com\u00a0;Release,Qualité Team;WAHR;\r\neve@partner.example;;WAHR;\r\ndave;;FALSCH;\r\n"),
		"Excel's Unicode":    encode(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "user\tsuspended\tgroups\r\nbob\t\t\"release\nqualite\u0301 team\"\r\neve@partner.example\tno\r\ndave\tyes\t\r\n"),
		"an old Mac":         "sep=;\rlogin;status;groups\rbob;Active;release|qualité-team\reve@partner.example;LOCKED_OUT;\rdave;DEPROVISIONED;",
		"a row for each":     "Email Address [Required], Status [READ ONLY], Group Name\nbob, Active, release\n\neve@partner.example, Active\n, Active, rooms\nbob, Active, \"qualité team\"\ndave, Archived\n",
		"PowerShell's, LDAP": "#TYPE Microsoft.ActiveDirectory.Management.ADUser\nSamAccountName,Enabled,MemberOf\nbob,True,\"CN=Release,OU=All Groups,DC=example,DC=com CN=Qualité Team,CN=Users,DC=example,DC=com\"\neve@partner.example,True,\ndave,False,\n",
	} {
		r, err := Read([]byte(file), ours)
		if err != nil || !reflect.DeepEqual(r.People, want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWhatIsUnclearIsRefused(t *testing.T) {
	for file, reason := range map[string]string{
		"":                                    "heading",
		"PK\x03\x04\x00\x00":                  "heading",
		"bob@example.com,release\n":           "heading",
		"email,groups\n,\n":                   "lists nobody",
		"email,groups\nbob,a,b\n":             "line 2: it has more cells",
		"email,groups\nbob,a\ncar":            "line 3: the file seems cut short",
		"email,groups\nbob,\"a\ncarol,b\n":    "quote",
		"email,status\nbob,on holiday\n":      "no status",
		"email,status\nbob,\n":                "no status",
		"email,active\nbob,yes\nBOB,no\n":     "both as active and as not",
		"email,name\nbob,Bob\nemail,name,x\n": "more cells",
	} {
		if _, err := Read([]byte(file), ours); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%q gives %v, not %q", file, err, reason)
		}
	}
	for reason, format := range map[string]Format{"--domain": {}, "no column": {Domain: "example.com", StatusColumn: "state"}} {
		if _, err := Read([]byte("email\nbob@example.com\n"), format); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%+v gives %v", format, err)
		}
	}
}

func user(name string, groups ...string) client.User {
	return client.User{Name: name, Groups: groups, Devices: []client.Device{{Name: "laptop"}}}
}

func planOf(t *testing.T, file string, users []client.User, groups ...string) *Plan {
	t.Helper()
	r, err := Read([]byte(file), ours)
	if err != nil {
		t.Fatal(err)
	}
	p, err := r.Plan(&client.Policy{Users: users}, groups)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestThePlan(t *testing.T) {
	admin, revoked, lost := user("admin", "signon"), user("revoked"), user("lost", "signon")
	admin.Admin, revoked.Devices[0].Revoked, lost.Devices[0].Revoked = true, true, true
	users := []client.User{admin, revoked, lost, user("bot", "release"), user("bob", "signon", "release", "by-hand"),
		user("carol"), user("absent", "signon"), user("inactive", "release")}
	file := "user,groups,active\nbob,staff;keys,yes\ncarol,release;signon,yes\nrevoked,release,yes\ninactive,release,no\nnewcomer,staff,yes\n"
	want := &Plan{
		Steps: []Step{{Revoke, "", []string{"lost"}}, {Revoke, "", []string{"absent"}}, {Revoke, "", []string{"inactive"}},
			{Remove, "release", []string{"bob"}}, {Add, "release", []string{"carol"}}, {Add, "staff", []string{"bob"}}},
		Absent: []string{"bot"}, Administrators: []string{"admin"}, Removals: 4, UsualRemovals: 1,
	}
	if got := planOf(t, file, users, "release", "staff"); !reflect.DeepEqual(got, want) {
		t.Errorf("the plan is %+v", got)
	}
}

func TestAFileThatLacksItsEndIsAMassRemoval(t *testing.T) {
	var users []client.User
	file := []string{"user"}
	for i := range 4000 {
		users = append(users, user(fmt.Sprint("u", i), "signon"))
		file = append(file, users[i].Name)
	}
	for missing, isUsual := range map[int]bool{0: true, 10: true, 11: false} {
		if p := planOf(t, strings.Join(file[:len(file)-missing], "\n"), users); p.Removals != missing || p.Removals <= p.UsualRemovals != isUsual {
			t.Errorf("without %d rows there are %d removals, of %d that are usual", missing, p.Removals, p.UsualRemovals)
		}
	}
}

func TestEachWayToCallALeaver(t *testing.T) {
	users := []client.User{user("Bob"), user("carol@example.com")}
	disabled := Format{Domain: "example.com", StatusColumn: "AccountDisabled", LeaverStatus: []string{"true"}}
	for file, format := range map[string]Format{
		"user,status\nbob,inactive\ncarol,active\n":                    ours,
		"user,status,suspended\nBOB,active,true\ncarol,active,false\n": ours,
		"user,AccountDisabled\nBob,True\ncarol,False\n":                disabled,
	} {
		r, err := Read([]byte(file), format)
		if err != nil {
			t.Fatal(err)
		}
		if p, err := r.Plan(&client.Policy{Users: users}, nil); err != nil || !reflect.DeepEqual(p.Steps, []Step{{Revoke, "", []string{"Bob"}}}) || p.Absent != nil {
			t.Errorf("%q gives %+v: %v", file, p, err)
		}
		if _, err := r.Plan(&client.Policy{Users: append(users, user("bob"))}, nil); err == nil {
			t.Errorf("%q has been taken for two users", file)
		}
	}
	if _, err := Read([]byte("user,AccountDisabled\nbob,True\n"), Format{StatusColumn: "AccountDisabled"}); err == nil {
		t.Error("it has guessed what True means")
	}
}

func TestAGroupCanBeGivenAsTheFileSpellsIt(t *testing.T) {
	r, err := Read([]byte("user,groups\nbob,Release Team;QA\n"), ours)
	if err != nil {
		t.Fatal(err)
	}
	p, err := r.Plan(&client.Policy{Users: []client.User{user("bob")}, Groups: []string{"QA"}}, []string{"Release Team", "release-team", "qa"})
	if want := []Step{{Add, "QA", []string{"bob"}}, {Add, "release-team", []string{"bob"}}}; err != nil || !reflect.DeepEqual(p.Steps, want) {
		t.Errorf("the plan is %+v: %v", p, err)
	}
	if _, err := r.Plan(new(client.Policy), []string{"SignOn"}); err == nil {
		t.Error("the file may fill the group of those who sign on")
	}
}

func TestAGroupWithACommaInItsNameIsNotTwo(t *testing.T) {
	for _, file := range []string{
		"user,groups\nbob,\"Staff;Fans, Release\"\ncarol,Staff;Release\n",
		"user,group\nbob,Staff\nbob,\"Fans, Release\"\n",
	} {
		if r, err := Read([]byte(file), ours); err != nil || !reflect.DeepEqual(r.People["bob"].Groups, []string{"staff", "fans,-release"}) {
			t.Errorf("%q gives %+v: %v", file, r.People["bob"], err)
		}
	}
}

// Bob and carol sign on, and bot does not.
func TestOnlyLeaversAreRevoked(t *testing.T) {
	users := []client.User{user("bob", "signon"), user("carol", "signon"), user("bot")}
	const entra, carol = "userPrincipalName,displayName,mail,accountEnabled\n", "carol@example.com,Carol Cole,carol@example.com,False\n"
	for name, test := range map[string]struct{ file, userColumn, refusal string }{
		"Microsoft 365":            {file: "Block credential,DirSyncEnabled,State,User principal name\nFalse,,WA,bob@example.com\nTrue,,WA,carol@example.com\n"},
		"Okta":                     {file: "User,Login,Status\nBob Best,bob@example.com,ACTIVE\nCarol Cole,carol@example.com,SUSPENDED\n"},
		"Okta's reports":           {file: "user.fullName,user.login,user.status\nBob,bob@example.com,ACTIVE\nCarol,carol@example.com,DEPROVISIONED\n"},
		"a namesake":               {file: "User,Login,Status\nCarol,bob@example.com,ACTIVE\nBob,carol@example.com,SUSPENDED\n"},
		"no mailbox":               {file: entra + "bob@example.com,Bob Best,,True\n" + carol},
		"another mail":             {file: entra + "bob@example.com,Bob Best,bob.best@example.com,True\n" + carol},
		"another principal name":   {file: entra + "e17@example.onmicrosoft.com,Bob Best,bob@example.com,True\n" + carol},
		"a second account":         {file: entra + "bob@example.com,,bob@example.com,True\nadm-bob@example.com,,bob@example.com,True\n" + carol},
		"pasted from a mail":       {file: "email,status\nBob Best <bob@example.com>,active\nmailto:carol@example.com,left\n"},
		"a title":                  {file: "Staff, as of January;\n;\nemail;Account Status\nbob@example.com;Allowed\ncarol@example.com;Blocked\n"},
		"a leaver is a manager":    {file: "email,manager\nbob@example.com,carol@example.com\n"},
		"a leaver with no name":    {file: "mail,enabled\nbob@example.com,true\n,false\n"},
		"a chosen column":          {file: entra + "bob@example.com,,carol@example.com,True\n" + carol, userColumn: "userPrincipalName"},
		"an inherited mailbox":     {file: entra + "bob@example.com,,carol@example.com,True\n" + carol, refusal: `"mail"`},
		"a disabled twin":          {file: entra + "bob@example.com,,bob@example.com,True\nadm-bob@example.com,,bob@example.com,False\n", refusal: `"mail"`},
		"an empty cell":            {file: "mail,enabled\n,true\ncarol@example.com,true\n", refusal: `"mail" in line 2`},
		"an empty chosen cell":     {file: entra + "bob@example.com,Bob Best,,True\n" + carol, userColumn: "mail", refusal: `"userPrincipalName"`},
		"a bare name":              {file: "email,username\nrobert@example.com,bob\n", refusal: `"username"`},
		"a leaver's bare name":     {file: "email,uid,status\nbob@example.com,,active\nx@example.com,bot,left\n", refusal: `"uid"`},
		"the tenant's domain":      {file: "User principal name\nbob@example.onmicrosoft.com\n", refusal: `"User principal name"`},
		"only display names":       {file: "User,Sign-in name\nBob Best,bob@example.com\n", refusal: `"User"`},
		"an unknown status":        {file: "email,Phase\nbob@example.com,Active\ncarol@example.com,Terminated\n", refusal: `"Phase"`},
		"an unknown heading":       {file: "email,Anmeldung blockiert\nbob@example.com,FALSCH\ncarol@example.com,WAHR\n", refusal: `"Anmeldung blockiert"`},
		"a second, unknown status": {file: "email,status,Is suspended\nbob@example.com,active,no\ncarol@example.com,active,yes\n", refusal: `"Is suspended"`},
	} {
		var p *Plan
		r, err := Read([]byte(test.file), Format{Domain: "example.com", UserColumn: test.userColumn})
		if err == nil {
			p, err = r.Plan(&client.Policy{Users: users}, nil)
		}
		if test.refusal != "" {
			if err == nil || !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("%s: %+v, %v, which does not name %s", name, p, err, test.refusal)
			}
		} else if err != nil || !reflect.DeepEqual(p.Steps, []Step{{Revoke, "", []string{"carol"}}}) {
			t.Errorf("%s: %+v, %v", name, p, err)
		}
	}
}

func TestAnAddressThatPassesToANewcomerRevokesTheLeaver(t *testing.T) {
	home, bob := t.TempDir(), user("bob", "signon")
	run := func(id, device string) []Step {
		r, err := Read([]byte("mail,objectId\nbob@example.com,"+strings.Repeat(id, 16)+"\n"), ours)
		if err != nil {
			t.Fatal(err)
		}
		if r.Earlier, err = LoadSeen(home); err != nil {
			t.Fatal(err)
		}
		bob.Devices[0].Fingerprint = device
		p, err := r.Plan(&client.Policy{Users: []client.User{bob}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.Earlier.Add(p.Seen)
		if err := r.Earlier.Save(home); err != nil {
			t.Fatal(err)
		}
		return p.Steps
	}
	if steps := append(run("a", "leaver's"), run("A", "leaver's")...); steps != nil {
		t.Errorf("with one account the steps are %v", steps)
	}
	if steps := run("b", "leaver's"); !reflect.DeepEqual(steps, []Step{{Revoke, "", []string{"bob"}}}) {
		t.Errorf("with another account the steps are %v", steps)
	}
	if steps := run("b", "newcomer's"); steps != nil {
		t.Errorf("once the newcomer has the name the steps are %v", steps)
	}
}
