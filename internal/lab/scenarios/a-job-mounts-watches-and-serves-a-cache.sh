#!/usr/bin/env bash
# Under a token with default flags, and with no person's device connected, the commands that stay work in empty homes and exit with 0.
. "$(dirname "$0")/lib.bash"
bug() { tail -n 5 $T/*.log; echo "BUG: $*"; exit 1; }
await() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || bug "this never succeeds: $*"; sleep .1; done; }
job() { local name=$1; shift; FORKGUARD_TOKEN=$token "$FG" --home $T/home-$name "$@"; }
declare -A PID
stay() { FORKGUARD_TOKEN=$token "$FG" --home $T/home-$1 "$@" >$T/$1.log 2>&1 & PID[$1]=$!; PIDS="$PIDS $!"; }
"$FG" dev up $C --nodes 3 >/dev/null 2>&1 || exit 2
keyed /build/out && as bob mkdir /build/source && as alice cache create /cache/tools --writers bob || exit 2
echo old | as bob put - /build/out/old || exit 2
token=$(as bob token create /build/out /cache/tools) || bug "no token"
head -c 3M /dev/urandom >$T/large

M=$T/m; mkdir $M; MOUNTS=$M
stay mount $M
stay watch /build/out
stay cache serve /cache/tools --listen 127.0.0.1:0 --timeout 1m
await mountpoint -q $M
[ "$(echo $(ls $M $M/build))" = "$M: build cache $M/build: out" ] || bug "the way to the token's directories is not listed"
[ "$(cat $M/build/out/old)" = old ] || bug "the mount cannot read"
mkdir -p $M/build/out/d && cp $T/large $M/build/out/d/part && mv $M/build/out/d/{part,large} && ln $M/build/out/d/{large,link} || bug "the mount cannot write"
flock $M/build/out/old sh -c "echo more >>$M/build/out/old" || bug "the mount cannot lock"
[ "$(find $M/build -type f | wc -l)" = 3 ] && df $M >/dev/null || bug "find or df fails"
ls $M/build/source 2>/dev/null && bug "the mount lists what the token does not cover"
touch $M/build/new 2>/dev/null && bug "the mount writes what the token does not cover"
job other get /build/out/d/link $T/fetched && cmp $T/large $T/fetched || bug "another job lacks the mount's file"
[ "$(job mount cat /build/out/old)" = $'old\nmore' ] || bug "a command fails beside the mount"
[ "$(job other log /build/out/old | wc -l)" = 2 ] || bug "the log lacks a version"
job mount log /build/out/old 2>&1 | grep "older than the token" || bug "the log does not say why it ends"
is_watched() { date | job other put - /build/out/news; grep -q /build/out/news $T/watch.log; }
await is_watched

await grep -q http:// $T/cache.log
url=$(grep -om1 'http://[^ ]*' $T/cache.log)
curl -sf --noproxy '*' -T $T/large $url/ac/key || bug "the cache takes no entry"
curl -sf --noproxy '*' $url/ac/key | cmp - $T/large || bug "the cache lacks its entry"

for name in mount watch cache; do kill ${PID[$name]}; wait ${PID[$name]} || bug "$name exits with $?"; done
job mount note >$T/note && as carol compare $T/note || bug "the job's note is not consistent with a colleague's"
as carol note | job mount compare - || bug "a colleague's note is not consistent with the job's"
as alice audit || bug "the audit fails"
