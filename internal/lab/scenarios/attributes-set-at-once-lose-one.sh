#!/usr/bin/env bash
# Alice and Bob each set attributes with names of their own on one file, at once. All must be there afterwards. CONTROL=1: they take turns.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"x")
def tag(mount, who):
    for i in range(50): os.setxattr(mount + "/f", "user.%s%d" % (who, i), b"1")
threads = [threading.Thread(target=tag, args=a) for a in ((A, "alice"), (B, "bob"))]
for t in threads:
    t.start()
    if CONTROL: t.join()
for t in threads: t.join()
if len(os.listxattr(A + "/f")) != 100: bug("100 attributes were confirmed, and the file has", len(os.listxattr(A + "/f")))
PY
