package signon

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"forkguard.dev/forkguard/client"
)

func TestAJobGetsNoTokenFromBeforeADirectoryBecamePrivate(t *testing.T) {
	c := withJobs(t)
	early, err := c.trade("test", nil)
	must(t, err)
	c.makeZone("/out/keys", "alice")
	late, err := c.trade("test", nil)
	must(t, err)
	if late.ID == early.ID {
		t.Error("the later job has got the earlier token")
	}
}

func TestAProvidersOutageIsNoRefusal(t *testing.T) {
	c := withJobs(t)
	identity := c.provider.sign(c.jobClaims())
	for _, path := range []string{"/.well-known/openid-configuration", "/keys"} {
		c.provider.down.Store(path)
		if _, err := Trade(t.Context(), c.caller, "test", identity); !errors.As(err, new(Silence)) {
			t.Errorf("without %s a trade has ended with %v", path, err)
		}
	}
	c.provider.down.Store("")
	_, err := Trade(t.Context(), c.caller, "test", identity)
	must(t, err)

	must(t, c.start(forPeople))
	c.provider.down.Store("/token")
	if _, err := c.login(bob, "laptop"); !errors.As(err, new(Silence)) || c.provider.calls.Load() != 1 {
		t.Errorf("after %d calls a login has ended with %v", c.provider.calls.Load(), err)
	}
}

func TestClaimsCanComeFromUserInfo(t *testing.T) {
	c := withPeople(t)
	thin := bob.with(claims{"email_verified": nil})
	c.refusesLogin(thin.with(claims{"userinfo": bob.with(claims{"email": "other@example.com"})}), "has not verified")
	c.refusesLogin(bob.with(claims{"email_verified": false, "userinfo": bob}), "has not verified")
	c.refusesLogin(bob.with(claims{"email": nil, "userinfo": thin}), "has not verified")
	if _, err := c.login(thin.with(claims{"userinfo": bob.with(claims{"sub": "2"})}), "refused"); err == nil {
		t.Error("another account's claims were taken")
	}
	c.enrols(thin.with(claims{"userinfo": bob}), "laptop")
	c.enrols(claims{"sub": bob["sub"], "userinfo": bob}, "phone")
	c.hasDevices("bob", "laptop", "phone")
}

func TestAPersonsTokenMayHaveOtherAudiencesIfItWasIssuedToTheService(t *testing.T) {
	c := withPeople(t)
	shared := bob.with(claims{"aud": []string{"forkguard", "project"}})
	c.refusesLogin(shared.with(claims{"azp": "project"}), "other audiences")
	c.enrols(shared.with(claims{"azp": "forkguard"}), "laptop")
}

func TestAKeysFileAsPowerShellSavesIt(t *testing.T) {
	c := withJobs(t)
	text := bytes.Replace(c.provider.keySet(), []byte("["), []byte(`[{"kty": "of the future"},`), 1)
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
	must(t, err)
	file := filepath.Join(t.TempDir(), "keys.json")
	must(t, os.WriteFile(file, text, 0o600))
	must(t, c.start(forJobs+fmt.Sprintf("keys-file = %q", file)))
	_, err = c.trade("test", nil)
	must(t, err)
}

// The service was killed once it had written the loss down, and perhaps once it had amended the policy.
func TestARevocationThatWasCutShortIsFinished(t *testing.T) {
	c := withPeople(t)
	service := &people{client: c.lab.Client("signon")}
	number := func() uint64 {
		policy, err := c.alice.Policy(t.Context())
		must(t, err)
		return policy.Number
	}
	for _, wasAmended := range []bool{false, true} {
		request, err := client.ReadRequest(c.enrols(bob, "laptop"))
		must(t, err)
		c.stop()
		must(t, service.noteLoss(t.Context(), lostDevice{"bob", "laptop", request.Fingerprint()}))
		if wasAmended {
			must(t, service.client.Revoke(t.Context(), "bob", "laptop"))
		}
		must(t, c.start(forPeople))
		_, err = Revoke(t.Context(), c.caller, browse(bob), "laptop")
		must(t, err)
		c.hasDevices("bob")
		if _, left, err := service.client.ReadDir(t.Context(), revokingDir); err != nil || len(left) > 0 {
			t.Errorf("%d are still under way: %v", len(left), err)
		}
	}
	before := number()
	_, err := Revoke(t.Context(), c.caller, browse(bob), "laptop")
	must(t, err)
	if number() != before {
		t.Error("one that had ended has changed the policy again")
	}
}

func TestANewcomerWhoIsRevokedMeanwhileStaysOutOfTheGroup(t *testing.T) {
	c := withPeople(t)
	request, _ := c.newRequest("bob", "laptop", c.alice.Invitation())
	service := c.lab.Client("signon")
	must(t, service.Enrol(t.Context(), request))
	seen, err := service.Policy(t.Context())
	must(t, err)
	must(t, c.alice.Revoke(t.Context(), "bob"))
	must(t, (&people{client: service}).addNewcomer(t.Context(), seen, request.Fingerprint()))
	c.refusesLogin(bob, "was revoked")
}

func TestAStrangerUsesOnlyHisOwnAllowance(t *testing.T) {
	d, now := new(doorkeeper), time.Now()
	admitted := 0
	for i := range 2 * allowance {
		if d.charge(fmt.Sprintf("[2001:db8::%x]:1", i), 1, now) {
			admitted++
		}
		if !d.charge("192.0.2.1:1", 1, now) || !d.charge("192.0.2.1:1", -1, now) {
			t.Fatal("a colleague was turned away")
		}
	}
	if admitted != allowance || !d.charge("[2001:db8::]:1", 1, now.Add(time.Second)) {
		t.Errorf("a stranger was admitted %d times, or not again a second later", admitted)
	}
}

func TestAnAddressWithNoAllowanceIsHungUpOn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	d := &doorkeeper{Listener: listener}
	d.charge("127.0.0.1:1", allowance, time.Now().Add(time.Hour))
	go d.Accept()
	c, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer c.Close()
	must(t, c.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := c.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read has ended with %v", err)
	}
}
