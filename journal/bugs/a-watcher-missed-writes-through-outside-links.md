# A watcher missed writes through outside hard links

Date: 2027-01-10. Status: current.

**How it showed.** A file in a watched tree was written through a name outside, and then got a `chmod`. `watch` and `log -r` showed only the `chmod`.
An independent record of clients' requests found this bug at commit 250a4590, in 330 of 673 such writes.

**The cause.** A change's path does not say which other names it has reached. The watcher knew such a write only as the version that a file had at
the end of a stretch. Several earlier fixes had added more states to look at, and each left the writes in between.

**The fix.** The trace of a name, on which `log` rests, has every change that reached it. The watcher now traces each name in the tree that may have been
linked, from when it was last there, for as long as its versions are writes of the stretch. So it reports each such write, and not only the last. It goes by
tags, where it used to decrypt and list names. It reads the state before a rename or a removal only if that path held a link at the stretch's start, or has got one since.
Before, one link anywhere had it do so for each.

| not chosen | why |
| --- | --- |
| Look up the file of every write outside the tree | A read for each of the cluster's updates, and a job may not make those. |
| Trace each name that an epoch removes | Each trace replays the epoch, so removing a tree of links would be quadratic. The write's path and the name are followed back to the state before instead. |

The second way can also report a write that came just before its file was moved or linked into the tree, if the same epoch then takes that name away.

**The test.** `TestEachWriteThroughAnOutsideLinkIsReported` makes random writes, links, renames and removals, one or many in an update. The team's recorder now
demands each such write, and has lost its flag for excusing them.

**The cost.** One request for each epoch that wrote a linked file in the tree, and one for each rename into the tree. Both come only in
stretches that the watcher reads anyway.
