#!/bin/bash
# Whatever was deleted on one side is deleted on the other (docs/sync.md). In a container, whose root is an overlay, a directory that came with the image
# cannot be renamed: without redirect_dir, which is the kernel's default and Docker's setting, that gives EXDEV. rmdir works. So once a colleague has removed
# such a directory, every sync exits with 1 and "invalid cross-device link".
. "$(dirname "$0")/lib.bash"
cluster
must as alice mkdir -p /team/old
save /team/old/file text
save /team/stays text
mkdir image upper work root
control || must as bob sync "$T/image/team" /team
must mount -t overlay overlay -o "lowerdir=$T/image,upperdir=$T/upper,workdir=$T/work,redirect_dir=off" root
MOUNTS+=("$T/root")
must as bob sync "$T/root/team" /team
must as alice rm -r /team/old
as bob sync "$T/root/team" /team >out 2>&1 || as bob sync "$T/root/team" /team >out 2>&1
code=$?
[ $code = 0 ] && [ ! -e root/team/old ] || fault "a second sync still exits with $code: $(<out)"
