#!/bin/bash
# A program may keep writing to a file that a sync has replaced, and those writes come back as a conflict (docs/sync.md). On an overlay, which is a container's
# root, they are lost if the program has mapped the file and closed its descriptor. On the disk below that overlay they come back.
. "$(dirname "$0")/lib.bash"
need gcc
cat >writer.c <<'C'
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
	int fd = open(argv[1], O_RDWR);
	char *p = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	if (p == MAP_FAILED || close(fd) || close(creat("mapped", 0600))) return 1;
	while (access("go", F_OK)) usleep(20000);
	memcpy(p, "late-one", 8);
	return msync(p, 8, MS_SYNC) || munmap(p, 8);
}
C
must gcc -o writer writer.c
cluster
must as alice mkdir /team
save /team/data original
mkdir image upper work root
control || { must mount -t overlay overlay -o "lowerdir=$T/image,upperdir=$T/upper,workdir=$T/work" root; MOUNTS+=("$T/root"); }
must as bob sync "$T/root/team" /team
./writer root/team/data &
writer=$!
await test -e mapped
save /team/data colleague
must as bob sync "$T/root/team" /team
touch go
wait $writer || broken "the writer failed"
must as bob sync "$T/root/team" /team
grep -rqs late-one root/team || fault "the late write is nowhere, and the folder has only: $(ls root/team)"
