#!/usr/bin/env bash
# A user who is no administrator makes a token, with which commands work in an empty home, within its limits and until it ends.
. "$(dirname "$0")/lib.bash"
bug() { echo "BUG: $*"; exit 1; }
job() { FORKGUARD_TOKEN=$token FORKGUARD_JOB=nightly "$FG" --home "$(mktemp -d $T/home.XXXXXX)" "$@"; }
refuses() { local words=$1; shift; "$@" >$T/out 2>&1 && bug "this succeeds: $*"; grep -qF -- "$words" $T/out || bug "$* says: $(cat $T/out)"; }
"$FG" dev up $C --nodes 3 >/dev/null 2>&1 || exit 2
mkdir -p $T/tree/bin; echo built >$T/tree/bin/app
keyed /build/out && as bob put $T/tree/bin/app /build/source || exit 2

token=$(as bob token create --name ci /build/out) || bug "a user cannot make a token"
job put -r $T/tree /build/out/tree || bug "a job cannot save"
job get -r /build/out/tree $T/fetched && diff -r $T/tree $T/fetched || bug "a job cannot fetch"
[ "$(as alice cat /build/out/tree/bin/app)" = built ] || bug "a colleague lacks the job's file"
as alice log --json /build/out/tree/bin/app | grep -q "job nightly" || bug "the log does not name the job"
as alice audit || bug "a history with jobs fails its audit"
refuses "the token covers only /build/out" job cat /build/source
refuses "the token does not cover that" job token create /build/out
as bob token revoke "$(as bob token list | cut -d' ' -f1)" || bug "a token cannot be revoked"
refuses "the token has been revoked" job ls /build/out
token=${token:0:200}; refuses "cut short" job ls /build/out
token=; refuses "is set, but empty" job ls /build/out

token=$(as bob token create --countersigned --read-only /build/out) || bug "a user cannot make a second token"
refuses "too few colleagues" job --timeout 2s ls /build/out
for user in alice bob; do "$FG" --home $C/users/$user watch / >/dev/null & PIDS="$PIDS $!"; disown; done
[ "$(job cat /build/out/tree/bin/app && echo fine)" = $'built\nfine' ] || bug "connected colleagues do not countersign"
refuses "the token is read-only" job put $T/tree/bin/app /build/out/app
