# A lost lock dropped a bystander's writes

Date: 2027-01-09. Status: open. A fix was built, and undone.

**How it showed.** An independent reading of the documents listed it. When one program lost a lock, other programs on its mount got `EIO`, and their unsaved writes were dropped.
The mounts' recorder had come to excuse that. It now counts those calls under a rule of their own: 52 of 16,013 with seed 5301, before the fix.

**Cause.** [Every update is fenced by all of the mount's locks](../fencing-the-whole-mount.md). A holder can have any process work for it, such as a build server that it reaches through a socket.
That worker sends the mount just the requests that a stranger would, and has the same ancestors. We concluded that both must fail. That was wrong: neither may be *saved* while the lock is held.

| option | |
| --- | --- |
| Take back a lock that nobody else has held | Gains nothing. A lock that has only lapsed is renewed already, and is lost only to another taker. |
| Take it back if the taker changed nothing | Not built. The taker may have read half of the holder's work, and two holders have then overlapped. |
| Save a stranger's file at once, on condition of its version | Not built. A worker would go on with a transaction in files that the next holder has not reached yet. |
| **Have the stranger's call wait until the holder lets go** | Built, and undone. It is in 772974d. |

**The attempt.** A holder that lets go while a call is pending cannot have relied on that call: on a local disk too it could have come after the unlock. So such a call waits, and is then repeated.
A holder that does wait for its worker never lets go. After ten seconds the call fails as before, and the draft is copied to `unsaved/`.
The lock's own process, its descendants, and writers of the locked file fail at once. So do the pages of a mapping, for which no call may be waiting.

A `write` that has gone into a draft does not return while a lock has lapsed: it waits until that is renewed, or lost and released. If that takes too long it returns, and its draft is then dropped with the lock.
So a draft that outlasts a lost lock has only writes from while that was certain, or that were pending at its release. It is [late](unlock-does-not-save-a-childs-file.md), as after any unlock.

**What failed.** At first a `write` returned at once, and only its save waited. The holder could then rely on it and let go, and a worker's append followed the next holder's. Strangers' mapped pages had the same fault.
With seed 5311, 16 calls failed together: SQLite takes `EIO` on its WAL index for "busy",
and asked again for 10.2 s before it let go. A holder that asks is not waiting for a worker, so the ten seconds now count from its last refusal, up to a minute in all.
With seed 5321, 12 calls failed as a pause of the mount and faults of its nodes used up those seconds. A stall of either now starts them anew too. That has no test of its own.
With seed 5331, at a load of 300, a holder still kept its lock for too long, and 18 calls failed. That was not traced.
A write that was repeated after its wait did not count as late, and replaced the next holder's rewrite. It counts now (`write-that-outwaits-a-lost-lock-undoes-the-next-holder`).
With seed 52012, 65 calls failed for the lock of a mount that had been killed. Strangers now wait 15 s for those too.

An independent test of this fix found that a holder which had forked into the background passed for a stranger: its append under a lost lock was saved, and its save under a good one was replaced.
A process that has the lock's descriptor now counts as its holder (`daemons-append-under-a-lost-lock-is-saved`, `daemons-save-under-its-lock-is-replaced`).

**Why it was undone.** Three independent tests in a row broke it, each after the last one's finds were mended. The third found that a holder's background job, which has neither its ancestry nor its descriptor, passed for a stranger.
Its append under a lost lock was saved after the next holder's, and every call succeeded. The attempt must decide whose draft outlasts a lost lock, and FUSE does not say. An `EIO` with a copy in `unsaved/` is the lesser harm.
Even with it, two of the recorder's three last runs failed bystanders.
Without it, seeds 53101, 53102 and 53103 failed 804, 152 and 226 such calls, of about 33,000 calls each. They broke no rule but the two on patience.

**Why no mount can meet the recorder's rule.** Take two runs in which H holds a lock on one mount, and an unrelated process W writes `journal` there and closes it. Before the close, another machine takes the lock, finds no journal, and commits.

1. W is a stranger. H lets go some time later.
2. W works for H, which has asked it over a socket. The file is the undo journal of H's transaction. H lets go only once W has answered.

Up to the close the mount gets the same requests, from the same processes, so it must do the same in both. It has three choices:

| | in the first run | in the second |
| --- | --- | --- |
| save | right | The next holder rolls back a confirmed commit, and no call has failed. `TestAStrangerSavesNothingUntilALostLockIsReleased` forbids it. |
| wait until H lets go | right | H and W wait for each other, and the mount saves nothing ever again. |
| fail, at once or after a time | breaks the rule, if H takes longer than that | right |

Returning before the save is no fourth choice: `close` would then confirm what is not saved. So the rule, fencing and progress cannot all hold.
Where the kernel does not say what a program meant, the mount fails rather than guess and overwrite. A bounded wait can make failures rarer, but no bound ends them.

The scenario asks for less: its W closes after H has let go. Saving such a draft if its file is unchanged would overwrite no byte, and pass it. That was not built. It would not help the recorder's calls that come before the release,
and it is the second run again if H gives up first: half of a transaction appears after the next holder's work, while its other half was dropped.

**Tests.** `lost-lock-fails-a-bystanders-close` is expected to fail. Another attempt must pass the scenarios above, `orphaned-jobs-append-under-a-lost-lock-is-saved`, `waiting-bystander-blocks-the-holder-and-loses-its-line`,
`holders-fsync-succeeds-as-it-drops-its-workers-writes` and `TestAnUnrelatedWorkersWritesUnderALostLockAreNotSaved`.
