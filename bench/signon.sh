#!/usr/bin/env bash
# Times login, the trade of a token and "user sync" in a company of some size, with glewlwyd as the provider.
# Usage: bench/signon.sh PROGRAM [PEOPLE]. It needs glewlwyd, sqlite3, openssl, curl and jq, and the ports 4594, 7443, 7444 and 8250.
set -euo pipefail
program=$(realpath "$1") people=${2:-4000} work=$(mktemp -d) started=()
trap 'set +e; kill "${started[@]}"; wait; "$program" dev down "$work/c" >/dev/null; rm -rf "$work"' EXIT
cd "$work"
export no_proxy='*' BROWSER=$work/browser
as() { "$program" --home "c/users/$1" "${@:2}"; }
# timed prints the milliseconds of a command.
timed() {
  local began=${EPOCHREALTIME/./}
  "$@" >out 2>said || { cat said >&2; exit 1; }
  echo -n "$(((${EPOCHREALTIME/./} - began) / 1000)) "
}

"$program" dev up c --users alice,signon,builds >/dev/null 2>&1
invitation=$(as alice invite)
seq "$people" | xargs -P "$(nproc)" -I % "$program" --home c/users/u% join --user u% --device laptop "$invitation" >requests 2>fingerprints
as alice approve --fingerprints fingerprints --group signon requests >/dev/null
as alice user admin signon yes 2>/dev/null
for dir in /out /private; do as alice mkdir $dir; done
as alice rule set /out --readers everyone
as alice group add g0
as alice rule set /private --readers @g0

api=http://127.0.0.1:4594/api modules=/usr/lib/glewlwyd
sqlite3 provider.db </usr/share/dbconfig-common/data/glewlwyd/install/sqlite3
cat >provider.conf <<END
port=4594; bind_address="127.0.0.1"; external_url="${api%/api}"; api_prefix="api"; login_url="login.html"; cookie_secure=0; log_mode="console"
user_module_path="$modules/user"; client_module_path="$modules/client"; user_auth_scheme_module_path="$modules/scheme"; plugin_module_path="$modules/plugin"
hash_algorithm="SHA512"; database={type="sqlite3"; path="provider.db"}
END
glewlwyd -c provider.conf >provider.log 2>&1 & started+=($!)
ask() { curl -fsS -b "$1.jar" -c "$1.jar" -H 'Content-Type: application/json' -X "$2" "$api/$3" -d "$4"; }
until ask admin POST auth/ '{"username": "admin", "password": "password"}' 2>/dev/null; do sleep 0.1; done
openssl genrsa -out key.pem 2048 2>/dev/null
ask admin POST mod/plugin/ "$(jq -n --arg iss "$api/oidc" --rawfile key key.pem --arg cert "$(openssl rsa -in key.pem -pubout 2>/dev/null)" '{module: "oidc", name: "oidc",
  parameters: {$iss, $key, $cert, "jwt-type": "rsa", "jwt-key-size": "256", "auth-type-code-enabled": true, "auth-type-id-token-enabled": true,
  "auth-type-refresh-enabled": true, "jwks-show": true, "pkce-allowed": true, "subject-type": "public", "name-claim": "mandatory"}}')"
cat >browser <<'END'
#!/bin/bash
while [ -n "$1" ]; do set -- "$(curl -s -b "$PERSON.jar" -o /dev/null -w '%{redirect_url}' "$1&g_continue")"; done
END
chmod +x browser

# serve starts a service as a user, and makes its client at the provider.
serve() {
  printf 'address = "127.0.0.1:%d"\n%s\n' "$2" "$3" >"$1.toml"
  "$program" --home "c/users/$1" signon "$1.toml" >"$1.address" 2>>log & started+=($!)
  until [ -s "$1.address" ]; do kill -0 $!; sleep 0.1; done
  export FORKGUARD_SIGNON=$(<"$1.address")
  redirect=$(grep -oP 'redirect=\K.*' log)
  ask admin POST client/ '{"client_id": "'"${4:-$FORKGUARD_SIGNON}"'", "enabled": true, "redirect_uri": ["'"$redirect"'"], "authorization_type": ["code", "id_token"]}'
}
serve signon 7443 "people = { issuer = '$api/oidc', client-id = 'fg', scopes = [], old-sessions = true, user-claim = 'name', domains = ['example.com'] }" fg
for person in new{1..5}; do
  ask admin POST user/ '{"username": "'$person'", "name": "'$person'@example.com", "password": "password", "scope": ["openid", "g_profile"]}'
  ask $person POST auth/ '{"username": "'$person'", "password": "password"}'
  ask $person PUT auth/grant/fg '{"scope": "openid"}'
done

echo "login, first device: $(for person in new{1..5}; do PERSON=$person timed as $person login; done)"
echo "its first read: $(for person in new{1..5}; do timed as $person ls /; done)"
echo "login, next device: $(for person in new{1..5}; do PERSON=$person timed as $person-2 login --device second; done)"
echo "login --revoke: $(PERSON=new1 timed as new1 login --revoke second)"
serve builds 7444 "job = [{ name = 'build', issuer = '$api/oidc', claims = { sub = $(as alice cat /.signon/new1 | jq .subject) }, paths = ['/out'], write = true }]"
ask new1 PUT "auth/grant/$FORKGUARD_SIGNON" '{"scope": "openid"}'
echo "token trade: $(for nonce in {1..5}; do
  curl -s -b new1.jar -o /dev/null -w '%{redirect_url}' "$api/oidc/auth?response_type=id_token&scope=openid&g_continue&nonce=$nonce&client_id=$FORKGUARD_SIGNON&redirect_uri=$redirect" |
    grep -oP 'id_token=\K[^&]*' >identity
  timed "$program" token trade build identity
done)"

# export_from lists all from one person on, each in two of 20 groups.
export_from() { echo email,groups; printf 'new%d@example.com,\n' {1..5}; seq "$1" "$people" | awk '{ printf "u%d@example.com,g%d;g%d\n", $1, $1 % 10, 10 + $1 % 10 }'; }
follow() { timed as alice user sync people.csv --domain example.com --groups "$(seq -s, -f g%g 0 19)" "$@"; echo "($(wc -l <out) lines)"; }
export_from 1 >people.csv
echo "user sync, dry run: $(follow --dry-run)"
echo "user sync, filling 20 groups: $(follow)"
echo "user sync, nothing to do: $(follow)"
export_from 6 >people.csv
echo "user sync, five leavers: $(follow)"
