#!/usr/bin/env bash
# Alice makes random changes under --writeback, and the same in a local folder. Her mount is then killed, and
# sometimes the command after it too. After her next command, Bob must see what the local folder has.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as bob; mkdir $T/alice $T/local; MOUNTS="$MOUNTS $T/alice"
timeout 300 python3 - $T "$FG" ${SEED:-1} <<'P'
import os, random, subprocess, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
T, FG, seed = sys.argv[1:]; R = random.Random(int(seed)); home = T + "/c/users/alice"
def alice(*args): return subprocess.Popen([FG, "--home", home, *args], stdout=subprocess.DEVNULL)
def write(path, flags, data):
    fd = os.open(path, os.O_WRONLY | os.O_NOFOLLOW | flags, 0o644)
    try: os.write(fd, data)
    finally: os.close(fd)
def draw():
    dirs = ["/d0", "/d1", "/d0/d2"]
    f, g = (R.choice(["", *dirs]) + f"/f{R.randrange(5)}" for _ in range(2))
    d = R.choice(dirs); data = R.randbytes(R.choice([0, 5, 100, 5000])); n = R.randrange(200); mode = R.choice([0o700, 0o755])
    flags = R.choice([0, os.O_CREAT | os.O_TRUNC, os.O_CREAT | os.O_APPEND, os.O_CREAT | os.O_EXCL]); either = R.choice([f, d])
    return R.choice([lambda top: write(top + f, flags, data)] * 4 + [
        lambda top: os.rename(top + f, top + g), lambda top: os.unlink(top + f), lambda top: os.truncate(top + f, n),
        lambda top: os.mkdir(top + d), lambda top: os.rmdir(top + d), lambda top: os.symlink("nowhere", top + f),
        lambda top: os.chmod(top + either, mode), lambda top: os.utime(top + either, (n, n)),
    ])
def outcome(change, top):
    try: change(top)
    except OSError as e: return e.errno
def describe(path):
    if os.path.islink(path): return os.readlink(path)
    if os.path.isdir(path): return os.stat(path).st_mode, {name: describe(path + "/" + name) for name in os.listdir(path)}
    return os.stat(path).st_mode, open(path, "rb").read()
backlogs = 0
for kill in range(6):
    mount = alice("mount", "--writeback", T + "/alice")
    try:
        while not os.path.ismount(T + "/alice"): assert mount.poll() is None; time.sleep(.05)
        time.sleep(2.2) # A lease needs a quiet directory.
        for _ in range(R.randrange(100, 300)):
            change = draw()
            if outcome(change, T + "/local") != outcome(change, T + "/alice/d"): sys.exit("a call has ended otherwise than on a disk")
    finally: mount.kill(); mount.wait(); subprocess.run(["umount", "-l", T + "/alice"])
    backlogs += len(open(home + "/deferred", "rb").read().partition(b"\n")[2]) > 0
    if kill % 2: command = alice("ls", "/"); time.sleep(R.random() * .3); command.kill(); command.wait()
    assert alice("ls", "/").wait() == 0
    if describe(T + "/local")[1] != describe(T + "/bob/d")[1] or os.path.exists(home + "/unsaved"): sys.exit(f"kill {kill} has lost changes")
print(backlogs, "kills left changes in the log"); assert backlogs
P
