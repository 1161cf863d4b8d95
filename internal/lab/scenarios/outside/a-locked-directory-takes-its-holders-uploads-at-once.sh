#!/bin/bash
# The holder of a lock on a directory may write below it, with the token (RFC 4918 7.4). While one of its uploads is under way, any other gets 412,
# which tells the client that its lock is lost.
. "$(dirname "$0")/lib.bash"
cluster
gateway
must as alice mkdir /team/out
lock /out/ infinity
slow_put /out/large first "If: ($TOKEN)"
control && finish_put
status=$(ask PUT /out/small -H "If: ($TOKEN)" -d second)
control || finish_put
is_success "$STATUS" || broken "the first PUT got $STATUS"
is_success "$status" || fault "the holder's second PUT, with a good token, got $status"
