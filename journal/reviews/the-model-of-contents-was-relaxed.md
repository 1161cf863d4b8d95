# The model of contents was relaxed

Date: 2027-01-09. Status: the first change stands, for an open bug.

**How it showed.** A reading of the history of `TestContentsAgainstAModel` found it. The test had been changed in two ways, in f4649a0e, with no entry here.

| change | what it hid | now |
| --- | --- | --- |
| A read was not checked while its machine had an unsaved edit or size. | Such reads [missed confirmed saves](../bugs/unsaved-rewrite-hides-anothers-append.md), against close-to-open. | The fix was undone, so such reads are still not checked. |
| Without refusals, only one machine edited under no lock. | If the first to save has also appended, the second fails with `EIO`, as the manual says. The test had demanded more. | Both machines edit. Only `EIO` is allowed, never for a read, and only while that machine has a descriptor that was open when two such edits overlapped. What is saved is checked all the same. |

With no allowance at all, 5 of the 1,008 seeds from 2000 failed. Four had such a conflict. Seed 2069 showed a new bug: a look moved a draft past the version of its truncation, and its save then failed.
`TestALookBesideALargerSizeFailsNoEdit` has that.

An earlier change, in 9d7572bb, stays. It makes a new size exceed all that may have been appended, as the table is never meant to be cut.
