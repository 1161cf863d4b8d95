#!/bin/bash
# Of several writers with the same If-Match, one wins and the others get 412, also for DELETE and MOVE. If they come at once, most losers get 404.
# One after the other they get 412. A client that takes 404 after a DELETE for success, as many do, believes that it has won too.
. "$(dirname "$0")/lib.bash"
need python3
cluster
must as alice mkdir /team
start bob gateway --write /team
first=$URL
start carol gateway --write /team
python3 - "$first" "$URL" "${CONTROL:-}" >out <<'PY' || broken "$(<out)"
import collections, http.client, sys
from concurrent.futures import ThreadPoolExecutor
def ask(url, method, path, headers={}, body=None):
    c = http.client.HTTPConnection(url[7:], timeout=60)
    c.request(method, path, body, headers)
    answer = c.getresponse()
    return answer.status, answer.getheader("ETag")
pool, wrong = ThreadPoolExecutor(1 if sys.argv[3] == "1" else 2), collections.Counter()
for method in "DELETE", "MOVE":
    for i in range(50):
        path = f"/{method}{i}"
        status, tag = ask(sys.argv[1], "PUT", path, body=b"x")
        assert status == 201, status
        write = lambda n: ask(sys.argv[n], method, path, {"If-Match": tag, "Destination": f"{path}-{n}"})[0]
        winner, loser = sorted(pool.map(write, (1, 2)))
        if winner > 299 or loser != 412: wrong[f"{method}s got {winner} and {loser}"] += 1
print("; ".join(f"{count} of 50 pairs of {what}" for what, count in wrong.items()))
PY
[ -z "$(<out)" ] || fault "$(<out)"
