# A log that another machine had appended to kept its old end for some readers

**How it showed.** A tester of the clients found three cases, with no fault.

1. `fstat` showed the new size, but `sendfile` stopped at the old end, and a mapping of that size gave `SIGBUS`.
2. A program opened a log to which this machine had unsaved appends, and `copy_file_range` ended in the middle of a line.
3. `read` on a descriptor with `O_RDWR` and `O_APPEND` never got past the old end.

**Cause.** In the first two, the mount dropped the file's pages while it served a request, so [the kernel ignored the size](a-rewritten-log-was-read-with-its-old-length.md) in the answer.
In the third, the mount looked for appends only when it was asked for a size, and the kernel asks for none before a read that bypasses its pages.

**Fix.** The mount [has the kernel learn the size](a-lock-holder-read-zeros-past-the-end.md) after any request for attributes that has found appends, and at any `open` of a file whose size has changed behind its back.
A read that bypasses the pages looks for appends if it begins at the end.

**Tests.** `TestTheKernelKnowsTheSizeThatFstatHasShown`, `TestTheKernelKnowsTheSizeOfALogWhoseLookupHasSavedAppends` and `TestALogThatIsOpenForAppendingGrowsForItsReader`.

**Cost.** Each such call makes one or two more requests to the mount. An `open` that can only append makes none.

## A bug in the fix

A tester of the fix found that every later `open` of such a file went through all of its program's descriptors: 108 ms in place of 6, with 10,000 of them. An opener has no descriptor of the file yet,
so the size went by the file's secret name, and the mount never counted that as done. For an `open` after a lookup it now does, unless the file may have been written or dropped meanwhile
(`TestOnlyTheFirstOpenOfAResizedLogGoesThroughItsProgramsDescriptors`).

## What is left

`sendfile` and `splice` at the end of a file send the mount no request at all, so a program that polls with nothing else never sees it grow (`TestAnOpenLogGrowsForSendfileAlone`, expected to fail).
The mount would have to poll the servers for every open file, however idle. That was not tried.
