#!/bin/bash
# Each request to the gateway is atomic. A COPY is a read and then a write. COPY a to b beside COPY b to a exchanges the two files, where either order of
# them leaves both alike. So a COPY can also replace a newer save of its destination with a version of its source that had been replaced before that save.
. "$(dirname "$0")/lib.bash"
need python3
cluster
must as alice mkdir /team
start bob gateway --write /team
first=$URL
start carol gateway --write /team
python3 - "$first" "$URL" "${CONTROL:-}" >out <<'PY' || broken "$(<out)"
import http.client, sys
from concurrent.futures import ThreadPoolExecutor
def ask(n, method, path, headers={}, body=None):
    c = http.client.HTTPConnection(sys.argv[n][7:], timeout=60)
    c.request(method, path, body, headers)
    answer = c.getresponse()
    return answer.status, answer.read()
pool, exchanged = ThreadPoolExecutor(1 if sys.argv[3] == "1" else 2), 0
for i in range(50):
    a, b = f"/a{i}", f"/b{i}"
    assert ask(1, "PUT", a, body=b"a")[0] == ask(1, "PUT", b, body=b"b")[0] == 201
    statuses = list(pool.map(lambda n, source, to: ask(n, "COPY", source, {"Destination": to})[0], (1, 2), (a, b), (b, a)))
    exchanged += max(statuses) < 300 and ask(1, "GET", a)[1] + ask(1, "GET", b)[1] == b"ba"
print(exchanged)
PY
[ "$(<out)" = 0 ] || fault "$(<out) of 50 pairs of COPYs both succeeded and exchanged their files, which no order of them does"
