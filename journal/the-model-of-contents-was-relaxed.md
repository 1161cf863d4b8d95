# The model of contents was relaxed

Date: 2027-01-09. Status: fixed.

**How it showed.** A reading of the history of `TestContentsAgainstAModel` found it. The test had been changed in two ways, in f4649a0e, with no entry here.

| change | what it hid | now |
| --- | --- | --- |
| A read was not checked while its machine had an unsaved edit or size. | Such reads [missed confirmed saves](unsaved-rewrite-hides-anothers-append.md), against close-to-open. | That is fixed, and every read is checked. |
| Without refusals, only one machine edited under no lock. | Two such edits can conflict. | Both machines edit. |

An earlier change, in 9d7572bb, stays. It makes a new size exceed all that may have been appended, as the table is never meant to be cut.
