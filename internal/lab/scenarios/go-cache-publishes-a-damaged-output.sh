#!/usr/bin/env bash
# A byte changes in an output in a writer's go-cache folder, and the shared entry is gone. "cache go" does not upload the damaged
# file, so another user's build is right. CONTROL=1 damages nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,ci,dev >/dev/null 2>&1 && as admin cache create /go --writers ci >/dev/null || exit 2
mkdir $T/m; cd $T/m; printf 'module m\ngo 1.24\n' >go.mod; echo 'package main; func main() { println("price=1000") }' >m.go
build() { GOFLAGS=-p=2 GOCACHE=$T/gc GOCACHEPROG="$FG --home $C/users/$1 cache go /go" go build -trimpath -o $T/$2 .; }
build ci first || exit 2
archive=$(grep -la 'price=1000' $C/users/ci/go-cache/*/*-d | xargs grep -la '^!<arch>'); [ -f "$archive" ] || exit 2
[ -n "$CONTROL" ] || LC_ALL=C sed -i s/price=1000/price=9000/g $archive
touch -d '2 hours ago' $C/users/ci/go-cache/*/*
for e in $(as ci ls /go/cache-entries); do echo /go/cache-entries/$e; done | xargs "$FG" --home $C/users/ci rm -r || exit 2
build ci second && build dev third || exit 2
said=$($T/third 2>&1); [ "$said" = price=1000 ] && exit 0
echo "another user's build, with a sound disk, made a program that prints $said for price=1000"; exit 1
