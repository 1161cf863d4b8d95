# A sync published private entries that had been moved

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. Five ways: the file was edited or touched, it was a symlink, its directory was excluded or had lost its rule, or the home had been restored.

**Cause.** A private file was known only by the agreement, and only by inode, size and time together. Each of those ways changed one, or dropped the agreement.

**Fix.** Private entries have [traces of their own](../what-a-sync-may-believe.md#private-entries), and any one sign ties a new entry to one. An independent test found the first search quadratic in files of one size (`sync-is-quadratic-in-a-renamed-private-directory`), so suspects are now kept by their directory and their contents.

**Test.** `TestAnyOneSignTiesAnEntryToAPrivateOne`, `TestADirectoryCountsAsPrivateOnceARunHasSeenItsRule` and `TestWholeRunsLoseNothingAndPublishNothing`.

**Cost.** The record has format 3. A run also stops if a private file is deleted while another of its name is made elsewhere.
