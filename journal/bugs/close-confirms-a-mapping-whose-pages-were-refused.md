# A close confirmed a mapping whose pages were refused

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. On a full home, a linker exited with 0, and its program had zeros.

**Cause.** The kernel reports a refused page to one `close`, whoever makes it. The mount recorded nothing, and saved the rest.

**Fix.** A refused page drops the draft, and marks every handle that could have mapped the file (`loseMapped`).
`TestAMappedWriteThatHasFailedUndoesNoSaveOfAnotherMachine` expected the writer's `fsync` to succeed. It now demands `EIO`, and still checks the other machine's version.

**Test.** The scenario `close-confirms-a-mapping-whose-pages-were-refused`.
