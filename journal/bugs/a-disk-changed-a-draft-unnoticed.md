# Bytes that the home's disk had silently changed were saved

**How it showed.** A test changed one byte of a large draft's file, as a faulty disk would. The draft gave that byte with no error, so a save would have signed it.
It was left open by [the fix for a disk that reports its errors](a-failing-home-saved-zeros.md), whose bug a tester of the device's faults had found.

**Cause.** Nothing checked what was read back from that file.

**Fix.** The mount keeps a CRC-32C in memory for each 64 KiB of the file, and checks it on every read. A write inside a block checks the block first, so that it cannot hide a change.
A mismatch fails that read or write, and the save, with `EIO`.

**Tests.** `TestADraftThatTheDiskHasSilentlyChangedIsNeverRead`. `TestALargeDraftReadsAsItWasWritten` checks that random writes raise no false error.

**Cost.** About half a megabyte of memory for each unsaved gigabyte, and one more copy of what is read. A write that does not continue its block reads that block first.
So many small scattered writes are slower: in one run, a lock over 4 MB of finely changed mapped pages took 11.1 s, against 2.9 s before.
