# A log at its quota could not be rotated

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. `rename` and `truncate` failed with `EDQUOT` while a daemon had the full log open.

**Cause.** Both first saved the unsaved appends, and returned that error.

**Fix.** Appends that a lookup cannot save are set aside: the name leads to a second node with the saved version, which can be read and shortened. They go to the file's end once there is room. They hold up only a rename that replaces something, and that their writer or a descendant of it makes, or whose file has nothing else.

**Test.** The scenario `log-at-its-quota-cannot-be-rotated`.
