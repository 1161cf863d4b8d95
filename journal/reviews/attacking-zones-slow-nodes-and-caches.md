# Attacking zones, slow nodes and caches

Date: 2027-01-08. Status: current.

All runs used real processes, at a load average of 70 to 180 on 32 cores. Each was made once, unless a count is given.

## A scratch file could leave its rule, and a snapshot lost it

Apply refuses a move from under a scratch rule, but looks only at the rules. So once the rule was removed, any writer could move its files anywhere.
A snapshot taken after that lost such a file's contents, and `restore` left the file out and exited with 0.

| option | verdict |
| --- | --- |
| Apply refuses to move a scratch file. | To move a directory, it would have to walk all below it. |
| Apply demands an empty directory. | It has no race, but needs a new version of apply. A rule set on a source tree by a slip could not be undone. |
| The administrator's client refuses while the directory holds a scratch file. | Built. It lists the directory's whole tree, unless it finds one sooner. |

A file that is saved between the listing and the amendment still got through. `TestNoScratchFileIsSavedAsItsRuleGoes` showed that in 5 of 5 runs.
So apply now makes the same search, in the step that changes the rule. It stores nothing new, and a rule set by a slip can still be undone.
The price is that the search must fit in one amendment's cost, so a very large tree ceases to be scratch a subdirectory at a time.
The client's listing stays, because only it can name the file.

## The node that stopped in the profile `sick`

[The guess](../slow-machines.md#checking-the-answers) was a SIGHUP to an orphaned process group. It was wrong.

| experiment, with seed 1 | result |
| --- | --- |
| SIGHUP and SIGCONT to the recorder's group | The recorder dies too, with no report. In the failed run it lived, like its workers and four nodes. |
| SIGTERM to the id of one thread of one node | The same two violations, in the same words. |
| The run in a PID namespace of its own | All promises held. One run proves little. |

A node logs "stopping" only after SIGINT, SIGTERM or SIGHUP. It sends itself none, and the recorder marks a process before it asks it to end. So the signal came from outside.
The machine's 32,768 process ids went round in about 45 s, and each thread's id reaches its whole process. A `kill` of an outdated id is thus likely, but the sender is unknown.
The log now names the signal.

## The planted bugs

Three planted bugs also switch off `transferIfSlow`, which hid them. But it would hide the same bugs if they were real, and the control run had it on.
Those scenarios must now also pass with that rule off and no bug planted. They do.

## What held

| attack | result |
| --- | --- |
| Seven nodes in three zones are restored, lose a zone, are rebuilt from two nodes, and lose a zone again | Nothing lost in 6 runs. |
| A zone with five of nine nodes is destroyed as soon as `cluster status` calls that safe | Nothing lost. |
| The same after the first saves that follow `node zone`, with up to 500 MB to move | Nothing lost in 3 runs, not even older blocks. So the move had probably ended, and a loss during it is untested. |
| Seven nodes of ee36c88 are upgraded, and two lose their disks at once | All 2,048 files were read. Whether blocks were still moving is not known. |
| One of three nodes, or two of five, are down, and another runs a tenth of the time | No call failed in 3 runs. The longest took 1.8 s. |
| Three nodes stutter in turn, so that all count as slow at once | No call failed. The longest took 0.9 s. A node sends a device away only once a minute. |
| Scratch files that are live, moved inside, hard-linked or copied out, and older files in a snapshot | All were read after 14 s of rounds a second apart. |
| A reader moves or links files into a cache, links one out, or moves the cache away | All refused. Similar keys gave misses, and 40 replaced entries no stale hit. |
