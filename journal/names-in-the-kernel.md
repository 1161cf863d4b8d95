# Names that the kernel keeps

Date: 2027-01-10. Status: current.

**Problem.** Most requests of a warm `git status` are lookups of the directories on each path. The kernel kept those only with both `--writeback` and `--stale`.

**Why not by default.** A name may be lent only if no answer can be stale. A lease can be made to outlast the timeout, and every call that reaches the mount can check its path again. Two things cannot be mended:

- The kernel's timeouts do not count a suspend, and begin only when the caller runs again. So a name can outlive its lease by any time.
- The kernel answers some calls from the name alone: `EISDIR` for `unlink` or an open for writing, `EINVAL` for `readlink`, and success for `O_PATH`.

A lookup does not say whether it is for the last name of a path, and a name that is lent for a walk serves those calls too. So a default mount lends nothing.

| under `--stale` | |
| --- | --- |
| Files' names and attributes | `stat` would ask nothing, so an alarm would not fail it, and a change could go to a replaced file. Both are promised under `--stale`. Not built |
| **A closed file's attributes, for 10 ms, but not its name** | [Added later](what-a-request-costs.md). Each call with a path still makes a fresh lookup |
| **Directories, for 10 ms, where a lease confirms them** | Chosen. That now includes a directory which a view has given, if the lease shows the same one |

A warm `git status` of 198 files under `--stale 1s` made 1,721 requests at `2f4f95cf`, and makes 737 (the mount's count of writes, three times each, within 1%).
