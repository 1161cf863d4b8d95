#!/bin/bash
# Updates are refused after a void one only until that has been reported, and a home's disk fails operations only while it is at fault.
# The journal gives EIO for a few seconds, so an Apply ends with ErrMayApply as it is signed. The update is sent afterwards and is void,
# here because the keys changed meanwhile. From then on every save of that client is "not saved, because an earlier one failed", until it is closed.
# CONTROL=1 leaves the disk alone. It needs strace.
. "$(dirname "$0")/lib.bash"
command -v strace >/dev/null || exit 2
build; up
program
