#!/bin/bash
# The mounts' recorder with all of its workloads, locks among them, and every rule (../promises/README.md).
# Runs alone: it loads the whole machine.
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/mounts" -o $T/recorder . || exit 2
TMPDIR=$T $T/recorder -program "$FG" -time 20s -seed 64103
