package signon

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

const forPeople = `[people]
issuer = "ISSUER"
client-id = "forkguard"
domains = ["example.com", "partner.example"]
`

var bob = claims{"sub": "1001", "email": "Bob@Example.com", "email_verified": true}

func withPeople(t *testing.T) *company {
	c := newCompany(t)
	must(t, c.start(forPeople))
	return c
}

// browse returns a browser in which a person has signed on.
func browse(person claims) func(string) {
	return func(page string) {
		request, _ := http.NewRequest("GET", page, nil)
		text, _ := json.Marshal(person)
		request.Header.Set("Claims", string(text))
		go func() {
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
		}()
	}
}

func (c *company) newRequest(user, device, invitation string) (request client.Request, home string) {
	home = c.TempDir()
	_, err := client.NewDevice(home, user, device, nil)
	must(c, errors.Join(err, client.Accept(home, invitation)))
	request, err = client.ReadRequest(home)
	must(c, err)
	return request, home
}

func (c *company) login(person claims, device string) (home string, err error) {
	err = Login(c.Context(), c.caller, browse(person), func(g Greeting) (request client.Request, _ error) {
		request, home = c.newRequest(g.User, device, g.Invitation)
		return request, nil
	})
	return home, err
}

func (c *company) enrols(person claims, device string) (home string) {
	c.Helper()
	home, err := c.login(person, device)
	must(c, err)
	return home
}

func (c *company) refusesLogin(person claims, reason string) {
	c.Helper()
	_, err := c.login(person, "refused")
	c.refuses(err, reason)
}

func (c *company) hasDevices(user string, want ...string) {
	c.Helper()
	policy, err := c.alice.Policy(c.Context())
	must(c, err)
	if got := devicesOf(userOf(policy, user, "")); !slices.Equal(got, want) {
		c.Errorf("%s has %q, not %q", user, got, want)
	}
}

// proof signs on for a purpose, and tells the service nothing.
func (c *company) proof(person claims, purpose string) proof {
	b, err := newBrowser(c.Context(), c.caller, browse(person))
	must(c, err)
	defer b.close(nil)
	proof, err := b.signOn(c.Context(), purpose)
	must(c, err)
	return proof
}

func (c *company) enrol(proof proof, request client.Request) error {
	_, err := call[struct{}](c.Context(), c.caller, enrolPath, enrolment{proof, request})
	return err
}

func TestAPersonEnrolsAndRevokesHisOwnDevices(t *testing.T) {
	c := withPeople(t)
	c.enrols(bob, "laptop")
	must(t, c.start(forPeople))
	device, err := client.Open(t.Context(), client.Options{Home: c.enrols(bob, "desktop")})
	must(t, err)
	defer device.Close(t.Context())
	_, err = device.WriteFile(t.Context(), "/hello", nil)
	must(t, err)
	if _, err := device.WriteFile(t.Context(), "/.signon/carol", nil); !errors.Is(err, client.ErrPermission) {
		t.Errorf("writing among the accounts has ended with %v", err)
	}

	_, err = Revoke(t.Context(), c.caller, browse(bob), "test") // which carol has
	c.refuses(err, "has no device")
	for _, name := range []string{"laptop", "desktop", "desktop"} {
		_, err := Revoke(t.Context(), c.caller, browse(bob), name)
		must(t, err)
	}
	c.hasDevices("bob")
	c.enrols(bob, "laptop")
	c.hasDevices("bob", "laptop")

	c.enrols(claims{"sub": "2002", "email": "bob@partner.example", "email_verified": "true"}, "phone")
	c.hasDevices("bob@partner.example", "phone")
}

func TestNoSignOnGivesAnothersName(t *testing.T) {
	c := withPeople(t)
	c.enrols(bob, "laptop")
	c.lab.Enrol("Dave")
	must(t, c.alice.AddToGroup(t.Context(), Group, "alice", "Dave"))
	stranger := claims{"sub": "666", "email": "eve@example.com", "email_verified": true}
	for _, test := range []struct {
		reason string
		claims claims
	}{
		{"has not verified", claims{"email_verified": false}},
		{"has not verified", claims{"email_verified": nil}},
		{"is missing", claims{"email": nil}},
		{"no domain", claims{"email": "eve@example.com.evil.example"}},
		{"no domain", claims{"email": "eve"}},
		{"cannot name", claims{"email": "bob@partner.example@example.com"}},
		{"cannot name", claims{"email": "bob+2@example.com"}},
		{"cannot name", claims{"email": "\u212aim@example.com"}},
		{"cannot name", claims{"email": "..@example.com"}},
		{"another account", claims{"email": "bob@example.com"}},
		{"is an administrator", claims{"email": "alice@example.com"}},
		{"is an administrator", claims{"email": "signon@example.com"}},
		{"did not join by signing on", claims{"email": "carol@example.com"}},
		{"a user Dave already", claims{"email": "dave@example.com"}},
		{"audience", claims{"aud": "wiki"}},
		{"other audiences", claims{"aud": []string{"forkguard", "wiki"}}},
		{"expired", claims{"exp": time.Now().Add(-time.Minute).Unix()}},
		{"no subject", claims{"sub": ""}},
		{"too old", claims{"auth_time": time.Now().Add(-time.Hour).Unix()}},
		{"auth_time", claims{"auth_time": "never"}},
	} {
		c.refusesLogin(stranger.with(test.claims), test.reason)
		_, err := Revoke(t.Context(), c.caller, browse(stranger.with(test.claims)), "laptop")
		c.refuses(err, test.reason)
	}
	for _, user := range []string{"alice", "bob", "carol"} { // without asking for a greeting first
		request, _ := c.newRequest(user, "eves", c.alice.Invitation())
		c.refuses(c.enrol(c.proof(stranger, toEnrol(request)), request), "signed on as eve")
		c.refuses(c.enrol(c.proof(stranger.with(claims{"email": user + "@example.com"}), toEnrol(request)), request), user)
	}
	c.hasDevices("bob", "laptop")
	c.hasDevices("carol", "test")

	must(t, c.alice.AddToGroup(t.Context(), Group, "carol"))
	c.enrols(stranger.with(claims{"sub": "3", "email": "carol@example.com"}), "phone")
	c.hasDevices("carol", "test", "phone")
}

func TestALeaverStaysOut(t *testing.T) {
	c := withPeople(t)
	c.enrols(bob, "laptop")
	_, err := Revoke(t.Context(), c.caller, browse(bob), "laptop")
	must(t, err)
	must(t, c.alice.Revoke(t.Context(), "bob")) // which finds no device to revoke
	c.refusesLogin(bob, "was revoked")
	c.refusesLogin(bob.with(claims{"email": "robert@example.com"}), "that of the user bob")

	nextBob := bob.with(claims{"sub": "9009"})
	must(t, c.alice.AddToGroup(t.Context(), Group, "bob"))
	c.refusesLogin(nextBob, "another account")
	_, err = c.lab.Client("signon").Apply(t.Context(), client.Remove("/.signon/bob"))
	must(t, err)
	c.enrols(nextBob, "tablet")
	c.refusesLogin(bob, "another account")
	c.hasDevices("bob", "tablet")
}

func TestASignOnIsGoodOnceAndForOneDevice(t *testing.T) {
	c := withPeople(t)
	own, _ := c.newRequest("bob", "laptop", c.alice.Invitation())
	thiefs, _ := c.newRequest("bob", "laptop", c.alice.Invitation())
	for _, purpose := range []string{toEnrol(own), toGreet, toRevoke("laptop")} {
		c.refuses(c.enrol(c.proof(bob, purpose), thiefs), "another device")
	}
	proof := c.proof(bob, toEnrol(own))
	must(t, c.enrol(proof, own))
	c.refuses(c.enrol(proof, own), "does not accept")
	must(t, c.enrol(c.proof(bob, toEnrol(own)), own))
	_, err := call[string](t.Context(), c.caller, revokePath, revocation{c.proof(bob, toEnrol(own)), "laptop"})
	c.refuses(err, "another purpose")

	must(t, c.alice.Revoke(t.Context(), "bob", "laptop"))
	c.refuses(c.enrol(c.proof(bob, toEnrol(own)), own), "was revoked")
	for i := range maxDevices {
		c.enrols(bob, fmt.Sprint("machine", i))
	}
	c.refusesLogin(bob, "revoke one first")
}

func TestAFalseServiceGetsNothing(t *testing.T) {
	c, other := withPeople(t), new(company)
	*other = *c
	other.lab, other.stop = newLab(t), nil
	must(t, other.start(forPeople))
	noDevice := func(Greeting) (client.Request, error) {
		t.Error("a greeting was accepted")
		return client.Request{}, errors.ErrUnsupported
	}

	intercepted := c.caller
	intercepted.Address.hostPort = other.caller.Address.hostPort
	if err := Login(t.Context(), intercepted, browse(bob), noDevice); !errors.Is(err, errWrongKey) {
		t.Errorf("at another's port it has ended with %v", err)
	}

	// The false service's page sends the browser on to the true provider, for a code that the true service would take.
	relay := func(page string) {
		falseKey, trueKey := url.QueryEscape(other.caller.Address.redirect(0).Path), url.QueryEscape(c.caller.Address.redirect(0).Path)
		browse(bob)(strings.Replace(page, falseKey, trueKey, 1))
	}
	if err := Login(t.Context(), other.caller, relay, noDevice); !errors.Is(err, errOtherService) {
		t.Errorf("with another's address it has ended with %v", err)
	}

	request, _ := c.newRequest("bob", "laptop", other.lab.Client("alice").Invitation())
	c.refuses(c.enrol(c.proof(bob, toEnrol(request)), request), "invitation was forged")
}

func TestOtherClaimsCanNameAndAdmit(t *testing.T) {
	c := newCompany(t)
	must(t, c.start("[people]\nissuer = 'ISSUER'\nclient-id = 'forkguard'\nuser-claim = 'login'\nclaims = {groups = 'staff'}\nold-sessions = true"))
	person := claims{"sub": "1", "login": "erin", "groups": []string{"all", "staff"}, "auth_time": 1}
	c.refusesLogin(person.with(claims{"groups": []string{"all", "staff-guests"}}), "not admitted")
	c.enrols(person, "laptop")
	c.hasDevices("erin", "laptop")
}

func TestPlantedAccountsAreNotBelieved(t *testing.T) {
	c := newCompany(t)
	_, err := c.lab.Client("carol").Apply(t.Context(), client.Mkdir(accountsDir, client.Attr{}))
	must(t, err)
	_, err = c.lab.Client("carol").WriteFile(t.Context(), accountsDir+"/bob", []byte("{}"))
	must(t, err)
	if err := c.start(forPeople); !errors.Is(err, client.ErrNotEmpty) {
		t.Errorf("starting has ended with %v", err)
	}
}

func TestANewcomerGetsIntoTheGroupAfterACrash(t *testing.T) {
	c := withPeople(t)
	service := c.lab.Client("signon")
	for _, name := range []string{"bob", "erin"} {
		request, _ := c.newRequest(name, "laptop", c.alice.Invitation())
		_, err := service.WriteFile(t.Context(), joiningFile, []byte(request.Fingerprint()))
		must(t, errors.Join(err, service.Enrol(t.Context(), request)))
		if name == "erin" {
			must(t, c.alice.Revoke(t.Context(), name))
		}
		must(t, c.start(forPeople))
	}
	c.enrols(bob, "desktop")
	c.refusesLogin(bob.with(claims{"sub": "2", "email": "erin@example.com"}), "was revoked")
}
