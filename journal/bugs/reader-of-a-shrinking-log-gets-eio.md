# A reader of a shrinking log got EIO

Date: 2027-01-09. Status: fixed, but for descriptors that use the kernel's pages.

**How it showed.** It was left over from [a reader's zeros](reader-gets-zeros-while-a-log-is-truncated.md). While another machine kept emptying a log that this one appended to, a read stalled and failed.

**Cause.** The read holds a page until the kernel's size is safely lower. That needs the inode's lock, which an append holds while it waits for the page.

**Fix.** If a file is empty, or any mount has appended to it, or a program here has opened it for that, new descriptors that only read bypass the kernel's pages, as appenders do. Their reads hold no page, and are never padded.

| rejected | why |
| --- | --- |
| Answer once a request for attributes has lowered the size | The append raises it again as it returns, and the reader gets zeros. |
| Fill the page from the former version | The append would show at the former end, where the file never had it. |
| Bypass the pages for every reader | Tried in 87eb6a18. The scenario passed 3 runs of 3, against 1. But it takes the kernel's cache, which the manual promises, from every file: reading 64 MB again took 453 ms in place of 26 with reads of 4 KB, and 131 in place of 17 with 128 KB (medians of five, at a load average of 160). And a mapping needs pages all the same. |
| Answer the read, and hold back the append until the reader has left | Other readers may be waiting for the same page. They send no request, and look at the size once they run again, so they could get zeros. That is worse than an error. |
| Give appenders an inode of their own | `tail -f` watches the old one, and would hear of no append. |

**Cost.** Such a reader has no kernel cache or read-ahead. Before Linux 6.6 it could not be mapped shared, so there it keeps its pages.

**What is left.** The kernel fixes a descriptor's kind at `open`. So one that has opened a text before anybody ever appended to it still uses pages, as do a mapping and a descriptor that can write in place.

**Tests.** `reader-of-a-shrinking-log-gets-eio`, and `early-reader-of-a-shrinking-log-gets-eio`, which failed 2 runs of 3 while only this mount's appends counted.
`reader-with-pages-of-a-shrinking-log-gets-eio` is expected to fail, and shows the bug in some runs.
