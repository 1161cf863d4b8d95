#!/bin/bash
# People enrol through the company's OpenID Connect provider (docs/signon.md). OpenID Connect Core 2 lets an ID token have further audiences,
# with azp naming the client that it was issued to, and Zitadel always adds its project. Nobody can log in there, and no setting trusts an audience.
# The reason that is given, that another audience could have sent the token, is untrue of people: the service fetched it itself, with its own secret.
. "$(dirname "$0")/lib.bash"
cluster --users alice
audience='["forkguard", "project-7"]'
control && audience='["forkguard"]'
who='"email": "bob@example.com", "email_verified": true'
provider "{\"aud\": $audience, \"azp\": \"forkguard\", $who}" "{$who}"
serve_people
login || grep -qi 'administrator\|setting\|\bset ' login.out || fault "the token was issued to this client, but login failed: $(tail -n 1 login.out)"
