#!/usr/bin/env bash
# One program makes ordinary calls on a mount with which it shares a PID namespace that has the host's /proc. Each must return.
# CONTROL=1 runs the mount in this PID namespace.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out && as alice rule set /out --readers everyone && as alice mkdir -p /out/d/x || exit 2
apart="unshare --pid --fork --kill-child"; [ -z "$CONTROL" ] || apart=
mkdir $T/alice; MOUNTS=$T/alice
$apart "$FG" --home $C/users/alice mount $T/alice 2>$T/alice.log & PIDS=$!; disown
for _ in $(seq 1200); do mountpoint -q $T/alice && break; sleep .1; done; mountpoint -q $T/alice || exit 2
cat >$T/calls <<'CALLS'
os.unlink(d+"x/b")
F.__setitem__(1,os.open(d+"c",os.O_RDONLY,0o644))
F.__setitem__(3,os.open(d+"y/c",os.O_RDWR|os.O_CREAT,0o644))
F.__setitem__(1,os.open(d+"a",os.O_RDWR|os.O_CREAT,0o644))
os.lseek(F[1],0,2)
os.rename(d+"y",d+"x")
F.__setitem__(2,os.open(d+"c",os.O_RDONLY|os.O_CREAT|os.O_EXCL,0o644))
F.__setitem__(0,os.open(d+"a",os.O_RDONLY|os.O_CREAT,0o644))
os.fsync(F[0])
os.lseek(F[0],0,2)
os.truncate(d+"b",0)
os.write(F[1],D[:100])
os.rename(d+"x",d+"y")
F.__setitem__(3,os.open(d+"b",os.O_WRONLY|os.O_CREAT,0o644))
os.lseek(F[1],0,2)
os.close(F.pop(3))
os.fsync(F[0])
open(d+"c","rb").read()
os.truncate(d+"y/b",0)
os.rename(d+"b",d+"y/a")
os.lseek(F[2],0,2)
wr(d+"y/a","ab",D[:100])
os.read(F[1],100)
os.chmod(d+"y/c",384)
os.write(F[1],D[:100])
F.__setitem__(3,os.open(d+"x/b",os.O_RDWR|os.O_CREAT,0o644))
os.write(F[1],D[:100])
F.__setitem__(3,os.open(d+"a",os.O_WRONLY,0o644))
os.fchmod(F[3],0o640)
os.ftruncate(F[1],270000)
os.posix_fallocate(F[3],100,10)
os.ftruncate(F[0],9000)
os.mkdir(d+"x")
os.pread(F[3],2000000,0)
open(d+"b","rb").read()
os.read(F[0],270000)
os.ftruncate(F[0],5)
os.fsync(F[3])
sorted(os.listdir(d+"x"))
os.fchmod(F[2],0o640)
os.posix_fallocate(F[3],5,270000)
os.rename(d+"y/c",d+"b")
os.write(F[1],D[:3000])
os.fsync(F[2])
os.write(F[3],D[:5000])
os.pread(F[1],2000000,0)
os.read(F[1],4096)
os.read(F[0],10)
open(d+"c","rb").read()
wr(d+"b","ab",D[:100])
wr(d+"a","wb",D[:270000])
os.close(F.pop(2))
os.fsync(F[0])
wr(d+"x/c","ab",D[:10])
wr(d+"x/c","wb",D[:5000])
os.fsync(F[3])
os.pwrite(F[1],D[:100],270000)
CALLS
nsenter --pid=/proc/$PIDS/ns/pid_for_children python3 - $T <<'P' & p=$!; PIDS="$PIDS $p" ; disown
import fcntl, os, sys
d, F, D, st = sys.argv[1] + "/alice/out/d/", {}, os.urandom(270000), str
def wr(path, mode, data):
    with open(path, mode) as f: f.write(data)
for call in open(sys.argv[1] + "/calls"):
    try: eval(call)
    except OSError: pass
P
timeout 120 tail -s .1 --pid $p -f /dev/null || { echo "a call hangs in $(cat /proc/$p/wchan)"; exit 1; }
