package main

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func (s shell) writes(name, text string) {
	if err := os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o700); err != nil {
		s.Fatal(err)
	}
}

const glewlwydConfig = `port=%d
bind_address="127.0.0.1"
external_url="http://127.0.0.1:%[1]d"
api_prefix="api"
login_url="login.html"
cookie_secure=0
log_mode="console"
user_module_path="/usr/lib/glewlwyd/user"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
hash_algorithm="SHA512"
database={type="sqlite3"; path="glewlwyd.db"}
`

// browser follows redirects with the cookies of $PERSON. g_continue is what the button on glewlwyd's page adds.
const browser = `#!/bin/bash
for ((page = 0; page < 10 && ${#1}; page++)); do
	set -- "$(curl -s -b "$PERSON.jar" -o page -w '%{redirect_url}' "$1&g_continue")"
done
`

// glewlwyd starts that provider, and returns the shell's lines with which to use it.
func (s shell) glewlwyd() string {
	port := loopback.SparePort()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		s.Fatal(err)
	}
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	plugin, _ := json.Marshal(map[string]any{"module": "oidc", "name": "oidc", "parameters": map[string]any{
		"iss": fmt.Sprintf("http://127.0.0.1:%d/api/oidc", port), "jwt-type": "rsa", "jwt-key-size": "256",
		"key":                   string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"cert":                  string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})),
		"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600, "allow-non-oidc": false,
		"auth-type-code-enabled": true, "auth-type-id-token-enabled": true, "auth-type-refresh-enabled": true, "jwks-show": true,
		"pkce-allowed": true, "pkce-required": false, "subject-type": "public", "email-claim": "mandatory",
		"claims": []any{map[string]any{"name": "email_verified", "user-property": "name", "mandatory": true,
			"type": "boolean", "boolean-value-true": "verified", "boolean-value-false": "unverified"}},
	}})
	s.writes("glewlwyd.conf", fmt.Sprintf(glewlwydConfig, port))
	s.writes("plugin.json", string(plugin))
	s.writes("browser", browser)
	s.ok("sqlite3 glewlwyd.db </usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
	s.background("exec glewlwyd -c glewlwyd.conf >glewlwyd.log 2>&1")
	lines := fmt.Sprintf(`export no_proxy='*' BROWSER=./browser; api=http://127.0.0.1:%d/api
		as() { curl -sS --fail-with-body -b $1.jar -c $1.jar -H 'Content-Type: application/json' -X $2 $api/$3 -d "$4" >&2; }
		client() { as admin POST client/ '{"client_id": "'$1'", "enabled": true, "redirect_uri": ["'$2'"], '"$3}"; }
		person() {
			as admin POST user/ '{"username": "'$1'", "email": "'$2'", "name": "'$3'", "password": "password", "scope": ["openid", "g_profile"]}'
			as $1 POST auth/ '{"username": "'$1'", "password": "password"}'
			as $1 PUT auth/grant/forkguard '{"scope": "openid"}'
		}
		`, port)
	s.ok(lines + `until curl -s $api/ >/dev/null; do sleep 0.05; done
		as admin POST auth/ '{"username": "admin", "password": "password"}'
		as admin PUT scope/openid '{"display_name": "Open ID", "password_required": true, "password_max_age": 0, "scheme": {}}'
		as admin POST mod/plugin/ @plugin.json`)
	return lines
}

func TestSigningOnAtARealProvider(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.needs("glewlwyd")
	s.needs("sqlite3")
	at := s.glewlwyd()
	s.ok(at + fmt.Sprintf(`forkguard dev up c --nodes 1 --users alice,signon,carol,builds
		alice mkdir /out; alice rule set /out --readers everyone
		cat >signon.toml <<-END
		address = "127.0.0.1:%d"
		[people]
		issuer = "$api/oidc"
		client-id = "forkguard"
		client-secret = "secret"
		scopes = []
		old-sessions = true # Its auth_time is always 0.
		port = %d
		domains = ["example.com"]
		END
		cat >jobs.toml <<-END
		address = "127.0.0.1:%d"
		[[job]]
		name = "release"
		issuer = "$api/oidc"
		claims = { sub = "SUBJECT" }
		paths = ["/out"]
		write = true
		END`, loopback.SparePort(), loopback.SparePort(), loopback.SparePort()))
	const serve = "exec forkguard --home c/users/signon signon signon.toml"
	s.exits(1, serve, "user admin signon yes")
	s.ok("alice user admin signon yes")
	s.background(at + serve + " >address 2>log")
	s.ok(at + `until test -s address; do sleep 0.05; done
		client forkguard $(grep -oP 'redirect=\K.*' log) '"confidential": true, "password": "secret", "authorization_type": ["code"], "token_endpoint_auth_method": ["client_secret_basic"]'
		person bob Bob@example.com verified; person eve bob@example.com unverified; person carol carol@example.com verified`)

	s.exits(2, "forkguard login", "FORKGUARD_SIGNON")
	s.exits(0, at+"PERSON=bob forkguard --home laptop login --device laptop $(<address)", "bob/laptop is enrolled")
	s.prints("echo hello | forkguard --home laptop put - /hello; alice cat /hello", "hello\n")
	s.exits(0, at+"PERSON=bob forkguard --home laptop login", "bob/laptop is enrolled")
	at += "export FORKGUARD_SIGNON=$(<address); "
	s.exits(0, at+"PERSON=bob forkguard login; PERSON=bob forkguard --home twin login", "-2 is enrolled", "Your other devices: laptop")
	s.exits(1, at+"PERSON=eve forkguard --home eves login", "has not verified")
	s.exits(1, at+"PERSON=carol forkguard --home carols login", "group add signon carol")
	s.exits(0, at+"PERSON=bob forkguard login --revoke laptop", "bob/laptop is revoked")
	s.exits(1, "forkguard --home laptop cat /hello", "revoked")
	s.prints("forkguard cat /hello", "hello\n")

	// The provider stands in for a platform too, with a client that has the service's address for its name.
	const serveJobs = "exec forkguard --home c/users/builds signon jobs.toml"
	s.exits(1, strings.Replace(serveJobs, "builds", "alice", 1), "is an administrator")
	service := s.background(at + serveJobs + " >jobs 2>jobs.log")
	s.ok(at + `until test -s jobs; do sleep 0.05; done
		client $(<jobs) http://127.0.0.1/unused '"authorization_type": ["id_token"]'
		as bob PUT auth/grant/$(<jobs) '{"scope": "openid"}'
		curl -s -b bob.jar -o /dev/null -w '%{redirect_url}' -G $api/oidc/auth -d 'response_type=id_token&scope=openid&g_continue&nonce=1' \
			--data-urlencode client_id=$(<jobs) -d redirect_uri=http://127.0.0.1/unused | grep -oP 'id_token=\K[^&]*' >identity`)
	const trade = "forkguard token trade --service $(<jobs) release "
	s.exits(1, at+trade+"identity", "the claim sub is")
	service.Process.Signal(os.Interrupt)
	service.Wait()
	s.exits(3, at+trade+"identity", "no answer from the sign-on service")
	subject := strings.Trim(s.ok(`alice cat /.signon/bob | grep -oP '"subject":\K"[^"]*'`), "\"\n")
	s.ok("sed -i s/SUBJECT/" + subject + "/ jobs.toml")
	s.background(at + serveJobs + " >again 2>jobs.log")
	s.prints(at+`until test -s again; do sleep 0.05; done; cmp jobs again
		FORKGUARD_TOKEN=$(`+trade+`- <identity) forkguard --home job put - /out/tool <<<built; alice cat /out/tool`, "built\n")
	s.exits(1, at+trade+"identity", "traded already")

	s.prints("printf 'email\\r\\ncarol@example.com\\r\\n' | alice user sync - --domain example.com", "revoke bob\n")
	s.exits(1, "forkguard cat /hello", "revoked")
	s.exits(1, at+"PERSON=bob forkguard --home next login", "was revoked")
}

func TestFollowingADirectorysExport(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1 --users alice,bob,carol,dave,bot
		alice group add signon bob carol dave; alice group add release bob bot`)
	s.writes("people.csv", "\ufeffEmail;Groups\r\nalice@example.com;\r\nbob@example.com;Staff\r\ncarol@example.com;Release, Staff\r\n")
	const sync = "alice user sync people.csv --domain example.com --groups release,staff"
	const changes = "revoke dave\nremove bob release\nadd carol release\nadd bob staff\nadd carol staff\n"
	before := s.ok("alice user list")
	s.exits(1, sync, "nothing was changed", "--max-removals 2", "left alone", "bot")
	s.prints(sync+" --max-removals 2 --dry-run", changes)
	s.prints("alice user list", before)
	s.exits(1, strings.Replace(sync, "alice", "bob", 1)+" --max-removals 2", "only an administrator")
	s.exits(1, sync+",signon", "no file may fill it")
	s.prints(sync+" --max-removals 2", changes)
	s.prints(sync, "")
	s.exits(1, "forkguard --home c/users/dave ls /", "revoked")
	s.exits(1, "printf 'user,status\\nalice,left\\nbob,active\\ncarol,active\\n' | alice user sync -", "revoke them yourself: alice")
}
