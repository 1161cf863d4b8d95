# Get left a directory read-only

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. A folder that was fetched as 555 stayed so when its source became 755.

**Cause.** So as to open no folder to others, `get` added no permission at all.

**Fix.** The owner's permissions follow the source.

**Test.** `get-leaves-a-directory-read-only`.
