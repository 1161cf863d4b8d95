# Two demands on open files are open again

Date: 2027-01-09. Status: open, but for `sendfile`.

An independent reading of the tests' history found that these had come to ask less.

**`sendfile` on a quiet log.** It asks for no size, so it sees another machine's append only when the mount next looks, which took up to 8 s. Its test had gone from 2 s to a minute, and now waits 10 s.
The mount now looks every second. That costs a read each second, where it was one in eight, for every file that is open for reading and that no lease covers. `TestAQuietLogGrowsSoonForSendfile` checks those pauses, with no clock.

**An open through a bind mount of one file** fails with `ESTALE` while a descriptor there has an older version. The kernel has one size and one set of pages for that inode, so success would show one of the two a wrong version.
`TestAnOpenWithNoLookupSucceedsBesideAnOlderVersion` has the earlier demand. It is expected to fail.
