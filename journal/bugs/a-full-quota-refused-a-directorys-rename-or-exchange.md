# A full quota refused a directory's rename, or its exchange for a file

Date: 2027-01-10. Status: fixed.

**Found by** a review of the known issues. `sync` could not rename a directory, and `put --delete` could not replace a file by a directory of over 4,000 entries.

**Cause.** The first needed room for two directories. The second had to fit into one update.

**Fix.** `sync` renames the old directory on the servers, and moves its agreement along as updates in doubt, so a kill loses nothing. `put` adds up what the exchange will leave, and if the quotas hold that, saves it in several updates.

**Test.** `TestADirectoryIsRenamedUnderAFullQuota`, and `put-cannot-exchange-a-file-for-a-large-directory`.

**Cost.** If a colleague takes the room between those updates, the file is gone and the directory is partly saved. `put` then exits with 1.
