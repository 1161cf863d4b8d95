# A removal in parts went on after its lock was lost

**How it showed.** A reviewer saw it in the code, and the tests below confirmed it. `ApplyInParts(RemoveAll(dir).Under(lock))` emptied a tree with thousands of hard links although the lock was gone by then.
Only programs that use the Go package could meet it: the commands get their fences from their context.

**Cause.** The removals of the tree's entries were new changes, with no fence. Likewise, when a list of changes was split, a fence held only for the part that had its change.

**Fix.** Every part is under all the fences of all the changes, as one update would be.

**Tests.** `TestARemovalInPartsStopsWhenItsLockIsLost` and `TestEveryPartIsUnderTheLockOfAnyChange`.

**Cost.** One call can be under only as many locks as one update. A condition, such as `IfID`, still holds only for its own part, which the method's comment now says.
