# Other mounts on the machine slowed lookups

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of growth found it. With 3,000 unrelated mounts, reading replaced files took several times the CPU that it took with 300.

**Cause.** Each lookup that replaced a node read the whole table of mounts, and so did each mount elsewhere.

**Fix.** A table with no cover is read again only once the kernel says that it has changed. The watcher rests in proportion to the table's size.

**Test.** The scenario `other-mounts-do-not-slow-the-mount`.

**Cost.** With 3,000 mounts, the home's list of covers can be 0.3 s behind. A mount that has a cover still reads the table each time.
