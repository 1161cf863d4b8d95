# Fuzzing the commands with a hostile writer's entries

Date: 2027-01-05. Status: current.

`FuzzCommandsOnAHostileWritersEntries` in `client` has Bob store up to eight entries with deceptive or false names, and with impossible keys, sizes, targets and attributes.
The administrator then runs the real program on them: `ls`, `stat`, `log`, completion, `check`, `get -r`, `diff`, `restore` and `rm -r`.
Nothing may crash, hang, blame the servers, print a control character or write outside its folder. The honest files must be fetched and restored, and all of Bob's work must show in `diff` and be removable.

**Its three seeds found** that [names could still deceive a terminal](names-could-still-deceive-a-terminal.md), and that one entry could [end a fetch](one-garbled-file-ended-a-fetch.md)
or [a restore](one-impossible-entry-ended-a-restore.md). After those fixes, 240 random inputs and 529 from the fuzzer, in 200 s on four cores, found nothing.

**Its limits.** An input takes about two seconds, and the commands are other processes, so coverage guides only the writer and the node. It does not use the mount.
Go gives an input ten seconds, and on a very busy machine reports a slower one as "hung". That ended three earlier runs; `TMPDIR=/dev/shm` helps.

**The fault campaign** was run afterwards with `hostile-user` and `overload`, on two clusters and eight cores of a busy machine. The seeds 7, 12, 14 and 16 passed, twice each.
