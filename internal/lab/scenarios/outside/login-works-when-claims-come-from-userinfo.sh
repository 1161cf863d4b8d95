#!/bin/bash
# People enrol through the company's OpenID Connect provider (docs/signon.md). In the code flow, OpenID Connect Core 5.4 has the claims of the
# scopes email and profile come from the UserInfo endpoint. Okta's own authorization server leaves email_verified and groups out of the ID token
# for that reason. Nobody can log in there, and the refusal says what is untrue: that the provider has not verified the address.
. "$(dirname "$0")/lib.bash"
cluster --users alice
all='{"email": "bob@example.com", "email_verified": true}' thin='{"email": "bob@example.com"}'
control && thin=$all
provider "$thin" "$all"
serve_people
login || fault "bob's address is verified, but login failed: $(tail -n 1 login.out)"
works bob || fault "bob has logged in, but does not work"
