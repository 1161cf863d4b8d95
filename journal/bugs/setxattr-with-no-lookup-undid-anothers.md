# `setxattr` with no lookup dropped another machine's attribute

**How it showed.** Bob set an extended attribute. A second later Alice set another, through a bind mount of the file, or through a descriptor after Bob had renamed the file.
His attribute was gone. A tester of the mount's fixes found it.

**Cause.** Attributes are saved as one set. The mount read the newest set only for an open file, and only at the path that it knew.

**Fix.** It reads the newest set for every file, and searches for an open one that has left its path.

**Test.** `TestSettingAnAttributeWithNoLookupKeepsAnotherMachines`.

**Cost.** One more read for each `setxattr` and `removexattr` by path.
