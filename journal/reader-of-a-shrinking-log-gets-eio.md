# A reader of a shrinking log got EIO

Date: 2027-01-09. Status: fixed, but for descriptors that are older than the mount's first append.

**How it showed.** It was left over from [a reader's zeros](reader-gets-zeros-while-a-log-is-truncated.md). While another machine kept emptying a log that this one appended to, a read stalled and failed.

**Cause.** The read holds a page until the kernel's size is safely lower. That needs the inode's lock, which an append holds while it waits for the page.

**Fix.** Once a program here has opened a file to append, new descriptors that only read bypass the kernel's pages, as appenders do. Their reads hold no page, and are never padded.

| rejected | why |
| --- | --- |
| Answer once a request for attributes has lowered the size | The append raises it again as it returns, and the reader gets zeros. |
| Fill the page from the former version | The append would show at the former end, where the file never had it. |
| Bypass the pages for every reader | Every file would lose the kernel's cache. |

**Cost.** Such a reader has no kernel cache or read-ahead. Before Linux 6.6 it could not be mapped shared, so there it keeps its pages.

**What is left.** The kernel fixes a descriptor's kind at `open`. So one from before the first append still uses pages, as does a mapping.

**Tests.** `reader-of-a-shrinking-log-gets-eio`. `early-reader-of-a-shrinking-log-gets-eio` is expected to fail, and shows the bug in some runs.
