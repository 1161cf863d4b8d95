# `put` over a FIFO succeeded, and mounts still showed a FIFO

**How it showed.** `put` and `put -r` saved a file under a name that a mount had made as a FIFO. No mount could read it. A tester of the clients found it.

**Cause.** A FIFO, a socket or a device is an empty file with a hidden attribute, and a write keeps attributes.

**Fix.** A mount ignores that attribute if the file has contents, and removes it when it saves the file. `put -r` replaces such an entry, and `put` of an empty file removes the attribute.
A program that saves nothing over such an entry with the Go package must remove `SpecialXattr` itself.

**Tests.** The scenario `put-over-a-fifo-leaves-a-fifo`, and `TestAFIFOThatIsGivenContentsIsAFileForGood`.

**Cost.** One more read for the `put` of an empty file.
