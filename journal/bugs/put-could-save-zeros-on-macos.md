# `put` and `sync` could save zeros on macOS

Date: 2027-01-10. Status: fixed.

**Found by** an independent reading of other tools' workarounds, and a FUSE disk that answers as they describe. 8 MiB of random bytes were saved with zeros from 768 KiB on.

**Cause.** From an offset inside data, `SEEK_DATA` on macOS can go on to the next stretch, and APFS has reported holes where there was data.

**Fix.** Only Linux is asked for holes.

**Test.** `TestOnlyLinuxIsAskedForHoles`. Nothing was run on macOS.

**Cost.** Holes are read on macOS, as on Windows.
