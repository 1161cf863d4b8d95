# A snapshot was removed after its lock was lost

Date: 2027-01-09. Status: fixed.

**Found by** an independent reading of the documents. A holder's `snapshot remove` waited for the servers, its mount was paused, another machine got the lock, and the snapshot then went.

**Cause.** Only updates had fences. The command checked the mount's locks itself, before it signed.

**Fix.** An amendment's structure can list fences, and apply refuses it as `Lost` unless they all hold. `AddSnapshot` and `RemoveSnapshot` take theirs from `WithFences`, and the command's own check is gone.
Other amendments take none, since a lost lock must not hold up a revocation.

**Cost.** A structure with such fences has a new operation byte, 4. All others are written as before, so old histories replay unchanged. An unlock waits for a snapshot command that is under way.

**Tests.** `snapshot-is-removed-after-its-lock-was-lost`, `TestAnAmendmentIsRefusedWithoutItsFences`, `TestSnapshotsChangeOnlyWhileTheirFencesHold`.
