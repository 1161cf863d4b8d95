#!/usr/bin/env bash
# A gateway runs on the home of Alice's --writeback mount. Like Bob's, it must serve each file that she has just closed,
# and its PUT must replace that file. CONTROL=1: it is Bob's.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice --writeback
mkfifo $T/url; "$FG" --home $C/users/$([ -z "$CONTROL" ] && echo alice || echo bob) gateway --write /d >$T/url & PIDS="$PIDS $!"; disown
read -r url <$T/url || exit 2
py ${url#http://} <<'PY'
import http.client
gateway = http.client.HTTPConnection(sys.argv[1])
def ask(*request):
    gateway.request(*request); return gateway.getresponse().read()
def close_after_others(data):
    for i in range(60): save(f"{A}/d/other{i}", b"x"); os.listdir(A + "/d")
    save(A + "/d/f", data)
wrong = set()
for round in range(4):
    time.sleep(2.3) # so that the mount gets a lease
    close_after_others(b"%d" % round)
    if round % 2:
        ask("PUT", "/f", b"put"); os.fsync(os.open(A + "/d", os.O_RDONLY))
        if read(A + "/d/f") != b"put": wrong.add("the earlier write has replaced a PUT")
    elif ask("GET", "/f") != b"%d" % round: wrong.add("a GET has missed a file that was closed")
if wrong: bug(*wrong)
PY
