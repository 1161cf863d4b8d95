#!/bin/bash
# Each operation, a refusal too, reflects every update that was saved before it began.
# While two devices are idle, an empty directory gets readers of its own, and then a file and a directory.
# The first call of one device is TryLock on that file, and of the other Own of that directory. Both give ErrNotExist.
# CONTROL=1 gives the directory no readers.
. "$(dirname "$0")/lib.bash"
build; up
program
