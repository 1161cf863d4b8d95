package signon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
)

const forJobs = `[[job]]
name = "release"
issuer = "ISSUER"
claims = { repository_id = 9007199254740993, ref = ["refs/heads/main", "refs/tags/*"] }
paths = ["/out"]
write = true

[[job]]
name = "test"
issuer = "ISSUER"
claims = { repository_id = "9007199254740993" }
paths = ["/out"]
`

func withJobs(t *testing.T) *company {
	c := newCompany(t)
	c.makeZone("/out", client.Everyone)
	must(t, home.Dir(c.lab.Home("builds")).ChangeSettings(func(s *home.Settings) error { s.UnattendedTokens = true; return nil }))
	must(t, c.start(forJobs))
	return c
}

func (c *company) makeZone(dir, readers string) {
	_, err := c.alice.Apply(c.Context(), client.Mkdir(dir, client.Attr{}))
	must(c, err)
	must(c, c.alice.SetRule(c.Context(), client.Rule{Path: dir, Readers: []string{readers}, Writers: []string{readers}}))
}

func (c *company) jobClaims() claims {
	return claims{"aud": c.caller.Address.String(), "sub": "repo:acme/app", "repository_id": "9007199254740993", "ref": "refs/tags/v1"}
}

func (c *company) trade(rule string, changes claims) (Loan, error) {
	return Trade(c.Context(), c.caller, rule, c.provider.sign(c.jobClaims().with(changes)))
}

// save returns how a job's save ends.
func (c *company) save(loan Loan, path string) error {
	dir, err := client.NewJob(c.TempDir(), loan.Token, "job")
	must(c, err)
	job, err := client.Open(c.Context(), client.Options{Home: dir})
	must(c, err)
	defer job.Close(c.Context())
	_, err = job.WriteFile(c.Context(), path, nil)
	return err
}

func TestAJobGetsWhatItsRuleGives(t *testing.T) {
	c := withJobs(t)
	release, err := c.trade("release", nil)
	must(t, err)
	test, err := c.trade("test", claims{"ref": "refs/pull/1/merge", "repository_id": 9007199254740993})
	must(t, err)
	must(t, c.save(release, "/out/tool"))
	if outside, readOnly := c.save(release, "/tool"), c.save(test, "/out/tool"); !errors.Is(outside, client.ErrPermission) || !errors.Is(readOnly, client.ErrPermission) {
		t.Errorf("the saves have ended with %v and %v", outside, readOnly)
	}
	if left := time.Until(release.Expires); left < 50*time.Minute || left > 76*time.Minute {
		t.Errorf("it lasts for %v", left)
	}

	if next, err := c.trade("release", nil); err != nil || next.ID != release.ID {
		t.Errorf("the next job has got %q: %v", next.ID, err)
	}
	must(t, c.alice.RevokeToken(t.Context(), "builds", release.ID))
	next, err := c.trade("release", nil)
	must(t, err)
	must(t, c.save(next, "/out/tool"))

	must(t, c.alice.SetAdmin(t.Context(), "builds", true))
	if _, err := c.trade("test", nil); err == nil || !strings.Contains(err.Error(), "is an administrator") {
		t.Errorf("with an administrator for a maker it has ended with %v", err)
	}
}

func TestOtherIdentityTokensGetNothing(t *testing.T) {
	c := withJobs(t)
	for reason, changes := range map[string][]claims{
		"not admitted": {{"repository_id": 9007199254740992}, {"ref": "refs/heads/main2"}, {"ref": "refs/heads/refs/tags/v1"}, {"ref": claims{}}},
		"is missing":   {{"ref": nil}},
		"audience":     {{"aud": "https://vault.example"}, {"aud": nil}, {"aud": []string{c.caller.Address.String(), "vault"}}},
		"not valid":    {{"iss": "https://other.example"}, {"exp": time.Now().Add(-time.Minute).Unix()}, {"exp": 0}},
	} {
		for _, change := range changes {
			_, err := c.trade("release", change)
			c.refuses(err, reason)
		}
	}
	forged := newProvider(t).sign(c.jobClaims().with(claims{"iss": c.provider.URL}))
	unsigned := "eyJhbGciOiJub25lIn0." + strings.Split(forged, ".")[1] + "."
	for _, token := range []string{forged, unsigned, ""} {
		_, err := Trade(t.Context(), c.caller, "release", token)
		c.refuses(err, "not valid")
	}
	_, err := c.trade("other", nil)
	c.refuses(err, "no rule")
}

func TestAnIdentityTokenIsTradedOnce(t *testing.T) {
	c := withJobs(t)
	job := c.jobClaims().with(claims{"jti": "the same", "exp": time.Now().Add(time.Hour).Unix()})
	_, err := Trade(t.Context(), c.caller, "test", c.provider.sign(job))
	must(t, err)
	must(t, c.start(forJobs))
	_, err = Trade(t.Context(), c.caller, "release", c.provider.sign(job)) // with another signature
	c.refuses(err, "traded already")
}

func TestKeysCanComeFromAFile(t *testing.T) {
	c := withJobs(t)
	file := filepath.Join(t.TempDir(), "keys.json")
	must(t, os.WriteFile(file, c.provider.keySet(), 0o600))
	c.provider.Close()
	must(t, c.start(forJobs+fmt.Sprintf("keys-file = %q", file)))
	_, err := c.trade("test", nil)
	must(t, err)
	must(t, os.WriteFile(file, newProvider(t).keySet(), 0o600))
	_, err = c.trade("test", nil)
	c.refuses(err, "not valid")
}

func TestAFileThatWouldAdmitStrangersIsRefused(t *testing.T) {
	const job = "[[job]]\nname = 'a'\nissuer = 'https://ci.example'\npaths = ['/out']\n"
	const people = "[people]\nclient-id = 'a'\n"
	for text, reason := range map[string]string{
		job: "a stranger's job",
		job + "claims = {ref = 'refs/heads/main'}":                "a stranger's job",
		job + "claims = {repository = 'acme/app'}":                "a stranger's job",
		job + "claims = {sub = 'repo:*'}":                         "a stranger's job",
		job + "claims = {sub = ['repo:acme/app', 'repo:*']}":      "a stranger's job",
		job + "claims = {project_id = 1, ref = 'release*'}":       "cannot be a claim's value",
		job + "claims = {project_id = 1, ref = '*'}":              "cannot be a claim's value",
		job + "claims = {project_id = ''}":                        "cannot be a claim's value",
		job + "claims = {project_id = 1, ref = []}":               "needs a value",
		job + "claims = {project_id = 1}\nclaim = {ref = 'main'}": "no such field",
		job + "claims = {project_id = 1}\nttl = 3600":             "ttl must be",
		job + "claims = {project_id = 1}\n" + job:                 "two jobs",
		strings.Replace(job, "/out", "/out/..", 1):                "among the paths",
		people + job:                             "not both",
		people + "issuer = 'https://id.example'": "anybody with an account",
		people + "issuer = 'http://id.example'\ndomains = ['a.example']": "https://",
	} {
		if _, err := ParseConfig([]byte("address = 'signon.example:7443'\n" + text)); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s\ngives %v, not %q", text, err, reason)
		}
	}
}

func TestARuleThatCannotWriteIsFoundAtTheStart(t *testing.T) {
	c := withJobs(t)
	c.stop()
	c.lab.CloseClient("builds")
	must(t, c.alice.SetRule(t.Context(), client.Rule{Path: "/out", Readers: []string{client.Everyone}, Writers: []string{"alice"}}))
	if err := c.start(forJobs); err == nil || !strings.Contains(err.Error(), "among the writers of /out") {
		t.Errorf("starting has ended with %v", err)
	}
}
