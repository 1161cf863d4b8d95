#!/bin/bash
# A directory gives a page of links (docs/gateway.md), and only what a browser marks as another site's is refused (spec/http.md). A browser shows that page,
# but each link on it gives 403, "refused a GET request from a web page".
# It runs in a network namespace of its own.
[ -n "${IN_NAMESPACE:-}" ] || { IN_NAMESPACE=1 exec unshare --net bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
need chromium python3 ip
must ip link set lo up
cluster
gateway
must as alice mkdir /team/v2
save /team/v2/notes.txt text
cat >browse.py <<'PY'
import json, os, subprocess, sys, time
url, clicks = sys.argv[1], sys.argv[2] != "1"
(their_in, out), (our_in, their_out) = [[os.dup2(fd, 20 + fd) for fd in os.pipe()] for _ in range(2)]
command = f'exec chromium --headless --no-sandbox --disable-gpu --user-data-dir=profile --remote-debugging-pipe about:blank 3<&{their_in} 4>&{their_out}'
browser, pending, tab, count = subprocess.Popen(["bash", "-c", command], pass_fds=(their_in, their_out), stdout=2), b"", {}, 0
def call(method, **params):
    global pending, count
    count += 1
    os.write(out, json.dumps({"id": count, "method": method, "params": params, **tab}).encode() + b"\0")
    while True:
        while b"\0" not in pending: pending += os.read(our_in, 1 << 16)
        message, pending = pending.split(b"\0", 1)
        if json.loads(message).get("id") == count: return json.loads(message)["result"]
def value(text): return call("Runtime.evaluate", expression=text, returnByValue=True, userGesture=True)["result"].get("value")
try:
    tab = call("Target.attachToTarget", flatten=True, **call("Target.createTarget", url="about:blank"))
    call("Page.navigate", url=url + "/"); time.sleep(2)
    if clicks: value("document.links[0].click()")
    else: call("Page.navigate", url=url + "/v2/")
    time.sleep(2)
    print(value("location.pathname + ' ' + document.body.innerText"))
finally: browser.terminate(); browser.wait()
PY
shown=$(HOME=$T TMPDIR=$T timeout 120 python3 browse.py "$URL" "${CONTROL:-}" 2>browser.log) && [[ $shown = */v2/* ]] || broken "the browser: $shown $(tail -n 1 browser.log)"
[[ $shown = *notes.txt* ]] || fault "a click on the listing's link shows: $shown"
