# A malformed base crashed its receiver

**How it showed.** A snapshot with a base that had no size, or with a directory item that had no record, made the node or the backup that received it panic. Only a faulty or hostile node sends one.
A [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) found this bug.

**Cause and fix.** `ledger/rebuild.go` read both without looking at their lengths. It now refuses the snapshot.

**Test.** `TestMalformedBasesAreRefused`.

**Cost.** None.
