#!/bin/bash
# A143, B103. While a mount has lost a lock, "cache serve" on its home must save nothing. CONTROL=1 tries "put".
. "$(dirname "$0")/two.bash"
as alice cache create /cache --writers bob || exit 2
mount_as alice; mount_as bob; BOB=${PIDS##* }
"$FG" --home $C/users/bob cache serve /cache >$T/url 2>/dev/null & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; [ -s $T/url ] || exit 2
py $BOB <<'PY'
save(B + "/lock", b""); lock = os.open(B + "/lock", os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(A + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(1)
os.system(f'echo x | "$FG" --home {T}/c/users/bob put - /cache/cache-entries/key 2>/dev/null' if CONTROL else f"curl -s -X PUT -d x $(cat {T}/url)/key")
if os.path.exists(A + "/cache/cache-entries/key"): bug("an entry was saved through the home of a mount whose lock is lost")
PY
