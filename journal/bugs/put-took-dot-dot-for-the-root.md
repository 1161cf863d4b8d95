# `put -r --delete SRC ..` emptied the file system

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands.

**Cause.** The transfer cleaned its path, which turns `/..` into `/`, before the client could refuse it.

**Fix.** It refuses a `..` first. Other callers that clean a path have given it to the client by then, or check it themselves.

**Test.** `put-delete-to-dot-dot-empties-the-file-system`.
