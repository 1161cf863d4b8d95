# Get worked in another directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. In a directory of a mount that a colleague had renamed, `get -r --delete /src .` emptied the new directory of the old name.

**Cause.** Relative paths are joined to what `getcwd` says, so that the process which holds the home can open them. That can be out of date.

**Fix.** A relative path is refused unless that still leads to the working directory.

**Test.** `get-into-a-renamed-working-directory-deletes-in-another`.
