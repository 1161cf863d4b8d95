# Appends were dropped for a file that could not be found

**How it showed.** A log was open for appending, and was moved far away in a tree of 3,000 directories. Later appends went
nowhere, while `fsync` and `close` succeeded. The same happened when the home was moved away under a mount, and `stat` then said
that existing files did not exist.
Reviewers of the mount found this bug at commit 17496af.

**Cause.** The mount took two other answers for "removed". A search that gave up returned `ESTALE`, which also stood for a missing
path. And `client.ErrNotExist` is `fs.ErrNotExist`, which the local disk's `ENOENT` matches.

**Fix.** A search that gives up returns `errUntraced`, which matches nothing else, and programs get `ESTALE`. Only a search that has
covered the whole tree marks a file as removed. Every error of the client, and of a draft's temporary file, passes through
`client.LocalError`, so that no error of the operating system matches `ErrNotExist`, `ErrExist` or `ErrPermission`.

**Tests.** The scenarios `appends-to-far-moved-file-vanish`, `append-to-moved-file-is-dropped` and `moved-home-swallows-appends`, and
`TestALocalErrorIsNoRefusal` in `client`.

**Cost.** In a large tree, appends to a file that another machine has really removed now fail with `ESTALE`, as other writes did already.
