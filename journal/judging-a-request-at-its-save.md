# The gateway judges a request at its save

Date: 2027-01-10.

Independent tests of WebDAV found five ways past a lock, and five wrong answers in races. They had two causes.

- `x/net/webdav` keys locks by URL, looks at them before the body is read, and marks a lock as busy for a whole request.
- A request looked at the tree several times: for its conditions, for the package, and for its changes. Whatever changed between two looks gave a status that no order of the requests explains.

## Options

| option | verdict |
| --- | --- |
| Another `LockSystem` for the package | Its interface has no "at the save", no members of a directory, and wants a lock on both ends of a `MOVE`. The gateway already forged four things around it |
| One mutex, shared by saves and taken alone by `LOCK` | Right, but a `LOCK` that waits for a large `COPY` would hold up every other writer |
| The file system's own locks | They would hold across gateways. But they last two seconds unless renewed, a lost one fences its whole home, and no plain `put` heeds them |
| A table of our own, and plans | Chosen |

## The design

Each method is a plan: it looks at each path once, and returns changes and the paths that they touch. One function judges the conditions and the locks against that, and saves it behind checks of what the conditions rested on.
If the save is refused, it looks again. The same sight means a true refusal, and another means a race, so it is all judged anew. That gives the loser of a conditional `DELETE` 412, and lets each of six racing `MOVE`s succeed, with no rule for either.

A save enters the table before it reads the locks. A `LOCK` is put into the table at once, and is granted when all saves that had entered have left. So only that `LOCK` waits.

Locks are kept by resolved path. A file with several names is looked for under each foreign lock, which lists a locked directory; only such files pay for that, 3.4 s in one cold test of a large tree. Keeping IDs in the table was dropped, since each `MOVE`, `COPY` and new file would have had to mend them.

The package still reads and writes the XML of properties. The file system that pretended to save for it is gone, and so is the gateway's own timer.

## Left

- A lock holds in one gateway only.
- `PROPPATCH` changes the ETag, since that has the version. An ETag of the bytes alone would let two writers of the same bytes both win.
- A `COPY` of a directory now needs its source to rest for one listing and one save, and gets 409 after 30 tries.
