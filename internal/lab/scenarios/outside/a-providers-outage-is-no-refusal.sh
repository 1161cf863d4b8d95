#!/bin/bash
# A refusal by the sign-on service means that the caller is to blame, and `token trade` exits with 1 for it (docs/pipelines.md).
# While the issuer's keys give 503, a sound identity token is refused as "not valid". The same token is traded a moment later.
. "$(dirname "$0")/lib.bash"
cluster
must as alice mkdir -p /build/out
must as alice rule set /build/out --readers everyone --writers bob
must as bob settings unattended-tokens yes
provider '{"repository_id": "74"}' '{}'
printf '%s\n' "address = \"127.0.0.1:$(free_port)\"" '[[job]]' 'name = "release"' "issuer = \"$ISSUER\"" 'claims = { repository_id = "74" }' 'paths = ["/build/out"]' >signon.toml
serve bob
curl -sfG --data-urlencode "aud=$ADDRESS" "$ISSUER/mint" >identity || broken "no identity token"
trade() { "$FG" --home "$T/job" token trade --service "$ADDRESS" release identity 2>out >/dev/null; }
control || touch keys-down
trade && exit 0
code=$? said=$(<out)
rm -f keys-down
trade || broken "the token is not sound: $(<out)"
[[ $said = *refuses* || $said = *"not valid"* ]] && fault "a sound token met an outage, and got exit $code: $said"
exit 0
