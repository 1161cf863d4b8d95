#!/bin/bash
# A129. A colleague renames the working directory on a mount, and makes another of its name. "get -r --delete PATH ." must not
# work in that one. CONTROL=1: nothing is renamed.
. "$(dirname "$0")/two.bash"
echo x | as carol put - /src/f && as carol mkdir -p /team/build || exit 2
mount_as alice; mount_as bob
py <<'PY'
os.chdir(A + "/team/build"); theirs = B + ("/team/other" if CONTROL else "/team/build")
if not CONTROL: os.rename(B + "/team/build", B + "/team/build.old")
os.mkdir(theirs); save(theirs + "/work", b"the colleague's")
if os.environ.get("SHELL_CD"): os.environ["PWD"] = A + "/team/build"
code = subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", "get", "-r", "--delete", "/src", "."]).returncode
if os.listdir(theirs) != ["work"]: bug(f"get exited with {code}, and a directory that was not its working directory now holds", os.listdir(theirs))
PY
