# Writes went nowhere when a mount stopped, or through a link

| how it showed | cause | fix | scenario |
| --- | --- | --- | --- |
| SIGTERM dropped what was written through a shared mapping, and the mount exited with 0 | those pages were still in the kernel | `Close` has the kernel hand them over, and then refuses further writes | `sigterm-drops-mapped-writes` |
| it dropped appends whose timed save had failed once | such a draft counted as refused, though no program had been told | timed saves are tried again every two seconds, and `Close` saves the draft or fails | `stopped-mount-drops-appends-and-exits-0` |
| stopping a detached mount unmounted another on the same folder | it unmounted by path | it compares the device number first | `stopped-mount-unmounts-another` |
| `nohup forkguard mount` ended at SIGHUP | the command handled a signal that it was told to ignore | an ignored SIGHUP stays ignored | `nohup-mount-ends-at-logout` |
| a shell's append to a linked file succeeded, though a rule forbade it at another name | `open` checked one name | `open` has a change rehearsed, which reaches all the names | `forbidden-write-to-linked-file-opens` |

Reviewers of the mount and of the client found these bugs at commit 17496af.

**Cost.** Opening a linked file for writing takes one more read, if any rule keeps the user from writing somewhere.
