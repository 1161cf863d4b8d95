#!/usr/bin/env bash
# Two mounts save files in a protected directory while the administrator removes its rule. Every save must end. A82, A133, A134.
# CONTROL=1: the rule gets other writers instead.
. "$(dirname "$0")/two.bash"
mount_as bob; mount_as carol
py <<'PY'
def admin(*words): subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", *words], check=True, stdout=subprocess.DEVNULL)
WRITE = 'while [ ! -e "$2" ]; do echo x >>"$1"; done'
for i in range(12):
    d = "/d%d" % i; stop = T + "/stop%d" % i
    admin("mkdir", d); admin("rule", "set", d, "--writers", "bob,carol", "--protected")
    writers = [subprocess.Popen(["sh", "-c", WRITE, "sh", "%s/%s%s/%s%d" % (T, u, d, u, k), stop]) for u in ("bob", "carol") for k in range(2)]
    time.sleep(1); admin("rule", "set", d, "--writers", "alice,bob,carol") if CONTROL else admin("rule", "remove", d)
    time.sleep(.3); save(stop, b"")
    try:
        for w in writers: w.wait(60)
    except subprocess.TimeoutExpired:
        bug("round", i, "a save has waited for 60 s:", (read(T + "/bob.log") + read(T + "/carol.log")).decode().replace("\n", " ")[-400:])
PY
