#!/usr/bin/env bash
# Runs the Windows program under Wine, against a cluster on this machine. Run it from the root of a checkout.
# It needs Debian's wine, wine64 and binutils-mingw-w64-x86-64. See docs/systems.md for what this cannot show.
set -euo pipefail
work=$(mktemp -d)
export WINEPREFIX=$work/wine WINEDEBUG=-all WINEDLLOVERRIDES="mscoree,mshtml="
trap '"$work/forkguard" dev down "$work/c" || true; wineserver -k || true; rm -rf "$work"' EXIT
go build -o "$work/forkguard" ./cmd/forkguard

# Wine 8 refuses the newer call for deleting with another code than old Windows does, so Go is told to use the older.
deleting=$(go env GOROOT)/src/internal/syscall/windows/at_windows.go
sed 's/if TestDeleteatFallback {/if true {/' "$deleting" >"$work/at_windows.go"
echo "{\"Replace\": {\"$deleting\": \"$work/at_windows.go\"}}" >"$work/overlay.json"
GOOS=windows GOARCH=amd64 go build -tags release -overlay "$work/overlay.json" -o "$work/forkguard.exe" ./cmd/forkguard
cd "$work"

# It also lacks the library from which Go takes random numbers.
wineboot --init 2>/dev/null
printf 'LIBRARY bcryptprimitives\nEXPORTS\nProcessPrng = advapi32.SystemFunction036\n' >random.def
x86_64-w64-mingw32-as -o empty.o /dev/null
x86_64-w64-mingw32-ld --shared -e 0 -o wine/drive_c/windows/system32/bcryptprimitives.dll empty.o random.def

alice() { ./forkguard --home c/users/alice "$@"; }
wendy() { wine forkguard.exe "$@"; }
fails() { "${@:2}" && code=0 || code=$?; test "$code" = "$1"; }
soon() { timeout 60 bash -c "until $1; do sleep 0.2; done"; }
set -x

./forkguard dev up c --hostile
alice invite >invitation
wendy join --user wendy invitation >request 2>said
alice approve --fingerprint "$(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' said | tail -1)" request
home=$(echo wine/drive_c/users/*/AppData/Local/forkguard)
test "$(stat -c %a "$home/key" | cut -c3)" = 0
chmod o+r "$home/key"; fails 1 wendy ls /; chmod o-r "$home/key"

mkdir -p a/d a/gone
echo one >a/d/f; echo run >a/tool; chmod 755 a/tool; echo x >a/gone/x; head -c 5M /dev/urandom >a/big
alice sync a /team
wendy get -r /team 'fetched\tree'; diff -r -x .forkguard-sync a fetched/tree
wendy put -r 'fetched\tree' /copy; test -z "$(wendy put -r -v fetched/tree /copy)"
rm fetched/tree/big; wendy put -r --delete fetched/tree /copy; wendy get -r --delete /copy/d fetched; test "$(ls fetched)" = f

head -c 20M /dev/urandom >large; alice put large /large
leftover=fetched/.forkguard-partial-$(printf large | sha256sum | cut -c-16)-X
(umask 077; head -c 10M large >"$leftover")
wendy get /large fetched; cmp large fetched/large; test ! -e "$leftover"

wendy sync w /team
echo alice >a/d/f; head -c 3M /dev/urandom >a/big; rm -r a/gone; alice sync a /team
echo wendy >w/d/f; echo more >>w/tool
wendy sync w /team; alice sync a /team
diff -r -x .forkguard-sync a w; test -x a/tool; test "$(cat a/d/f a/d/f.conflict-*)" = $'alice\nwendy'

for name in NUL 'a:b' '..\up' dot. TOOL; do echo odd | alice put - "/team/$name"; done
fails 1 wendy sync w /team; diff -r -x .forkguard-sync a w; test ! -e up
for name in NUL 'a:b' '..\up' dot. TOOL; do alice rm "/team/$name"; done

# These saves are enough for the journal to be rewritten while it is open.
mkdir w/many; for i in $(seq 6000); do echo "$i" >"w/many/$i"; done 2>/dev/null
wendy sync w /team; test "$(alice ls /team/many | wc -l)" = 6000; rm -r w/many; wendy sync w /team

wine forkguard.exe sync --watch w /team 2>watching &
for i in $(seq 5); do echo "$i" >"w/new$i"; soon "./forkguard --home c/users/alice cat /team/new$i"; done
wineserver -k; wait

wine forkguard.exe gateway /team --write >url &
soon "test -s url"
curl -fsS --noproxy '*' -T a/tool "$(cat url)/sent"; curl -fsS --noproxy '*' "$(cat url)/big" | cmp - a/big; alice cat /team/sent | cmp - a/tool
wineserver -k; wait

wendy note | alice compare -
./forkguard dev attack c fork alice wendy
echo fork | alice put - /team/forked; wendy mkdir /other
alice note >note; fails 4 wendy compare note; fails 4 wendy sync w /team
fails 1 wendy serve node --addr 127.0.0.1:17398 --home other 2>said; grep "cannot run on Windows" said
echo "all has passed under Wine"
