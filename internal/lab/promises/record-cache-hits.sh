#!/bin/bash
# Two caches give hits under their leases, while a third adds, replaces and removes entries, and nodes and caches are paused and killed.
# Every request is recorded. No hit may be older than a change that had returned before it was asked for. Misses are allowed, as in any outage.
# Run it with the path of the program.
. "$(dirname "$0")/../scenarios/connectors/lib.bash"
need python3
cluster --nodes 3
must as alice cache create /cache --writers alice
mkdir src
for i in $(seq 0 299); do printf 0 >src/k$i; done
must as alice put -r src /cache/cache-entries
start alice cache serve --timeout 2m /cache
writer=$URL
start bob cache serve /cache
bobs=$URL bob=$PID
start carol cache serve /cache
python3 - "$writer" "$bobs" "$URL" >verdict 2>&1 <<'PY' &
import http.client, itertools, os, random, sys, threading, time
seed = int(os.environ.get("FORKGUARD_SEED", random.getrandbits(32)))
changes, hits = [], []  # (key, version, when it had returned) and (key, version, when it was asked for)
def ask(c, method, key, body=None):
    c.request(method, "/" + key, body)
    answer = c.getresponse()
    return answer.status, answer.read()
def write(url):
    c, rng = http.client.HTTPConnection(url[7:]), random.Random(seed)
    for version in itertools.count(1):
        if os.path.exists("done") and len(changes) > 3: return
        key, method = f"k{rng.randrange(10)}", rng.choice(["PUT", "PUT", "DELETE"])
        if version % 25: ask(c, "PUT", f"new{version}", "0")
        elif ask(c, method, key, str(version) if method == "PUT" else None)[0] == 200: changes.append((key, version, time.monotonic()))
        time.sleep(.04)
def read(url):
    c, rng = http.client.HTTPConnection(url[7:]), random.Random(f"{seed}{url}")
    while writer.is_alive():
        key, asked = f"k{rng.randrange(rng.choice([10, 300]))}", time.monotonic()
        status, body = ask(c, "GET", key)
        if status == 200: hits.append((key, int(body), asked))
        time.sleep(.001)
threading.excepthook = lambda failure: (print(repr(failure.exc_value), flush=True), os._exit(2))
writer = threading.Thread(target=write, args=[sys.argv[1]])
threads = [writer] + [threading.Thread(target=read, args=[url]) for url in sys.argv[2:]]
for t in threads: t.start()
for t in threads: t.join()
old = [(hit, change) for change in changes for hit in hits if hit[0] == change[0] and hit[1] < change[1] and hit[2] > change[2]]
print(f"seed {seed}: {len(hits)} hits beside {len(changes)} changes; {len(old)} were old", *old[:1])
sys.exit(1 if old else 0 if hits else 2)
PY
recorder=$!
for fault in pause kill; do
	sleep 4
	must "$FG" dev fault "$C" $fault leader
	sleep 4
	must "$FG" dev fault "$C" heal
	sleep 3
	kill -STOP $bob
	sleep 4
	kill -CONT $bob
done
sleep 3
touch done
wait $recorder
case $? in
0) cat verdict ;;
1) fault "$(tail -n 1 verdict)" ;;
*) broken "$(tail -n 1 verdict)" ;;
esac
