#!/bin/bash
# A home with a passphrase keeps a write that a lost lock has dropped. Neither its text nor its name may show there.
# "put" must save it, and "unsaved" must print it, also with no server.
. "$(dirname "$0")/two.bash"
export FORKGUARD_PASSPHRASE=words; FORKGUARD_NEW_PASSPHRASE=words as alice passphrase || exit 2
mkdir $T/alice; MOUNTS="$MOUNTS $T/alice"
"$FG" --home $C/users/alice mount $T/alice 2>$T/alice.log & ALICE=$!; PIDS="$PIDS $!"
until mountpoint -q $T/alice; do kill -0 $ALICE || exit 2; sleep .1; done
mount_as bob; { seq 100000; echo the-secret-text; } >$T/text
py $ALICE <<'PY' || exit 2
holder = subprocess.Popen(["flock", A + "/lock", "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE); holder.stdout.readline()
fd = os.open(A + "/the-secret-name", os.O_WRONLY | os.O_CREAT | os.O_EXCL); os.write(fd, read(T + "/text"))
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT)
try: os.close(fd)
except OSError: pass
holder.communicate(b"\n")
PY
kept=$(echo $C/users/alice/unsaved/*); [ -d $kept ] || exit 2
if grep -rl the-secret $kept || ls $kept | grep the-secret; then exit 1; fi
as alice put -r $kept /rescued && as bob cat /rescued/0000 | cmp - $T/text || exit 1
cp $kept/0000 $T/moved; as alice put $T/moved /moved && as bob cat /moved | cmp - $T/text || exit 1
as alice put - /piped <$T/moved && as bob cat /piped | cmp - $T/text || exit 1
if as bob put $kept/0000 /garbled; then echo "another device has saved a copy that it cannot read"; exit 1; fi
head -c -70000 $kept/0000 >$kept/short
if as alice put $kept/short /short; then echo "a copy that was cut short is saved"; exit 1; fi
kill $ALICE; wait $ALICE; "$FG" dev down $C || exit 2
as alice unsaved $kept/changes | grep -q $'/the-secret-name\t0000' && as alice unsaved $kept/0000 >$T/back && cmp $T/back $T/text || exit 1
