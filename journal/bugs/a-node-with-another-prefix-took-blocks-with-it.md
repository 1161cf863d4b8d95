# A node with another S3 prefix took blocks with it

**How it showed.** A node was added with another `prefix` than the rest. Nothing showed that. After an orderly `node remove`, confirmed files could not be read.
A tester of the operator's tools found this bug.

**Cause.** Nodes never compared their stores, and the other owners dropped their copies on that node's word that it had uploaded them.

**Fix** (`internal/server/blocks/samestore.go`). Each node asks the others for a hash of their bucket and prefix, before its first upload and every two seconds.
Unless most of those that answer, itself included, have its own, it acts as if its store were down: the others upload for it. It also fails `/readyz`, and its status says why.

**Test.** `TestANodeWithAnotherPrefixUploadsNothingThere`.

**A case that the first fix missed.** A tester who attacked it lost files in the same way with the prefixes `fg` and `/fg`, whose hashes were equal though their keys differ.
The hash is now of a key (`TestPrefixesAreTheSameOnlyIfTheyGiveTheSameKeys`).

**Cost.** There is one new call between nodes. An earlier program refuses it and is not counted, so nodes can be upgraded one at a time.
The first upload after a start or a change of nodes can wait two seconds for a silent node. If two nodes differ and no third answers, neither uploads.

**Limit.** Endpoints are not compared, since one store may have several. A node that no other has answered yet uses its store.
Nodes without `[s3]` are not counted, so that S3 can be turned on one node at a time. Large saves [used to fail meanwhile](saves-failed-while-s3-was-turned-on.md).
