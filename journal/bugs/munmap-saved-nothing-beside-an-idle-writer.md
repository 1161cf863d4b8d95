# `munmap` saved nothing while another descriptor was open for writing

**How it showed.** A program mapped a file, closed it, wrote to the mapping and unmapped it. An idle program had the file open for writing, and nothing was saved. When that one closed it much later,
the old write replaced what another machine had saved since. A tester of the clients found it.

**Cause.** The end of a mapping saved its file only if no other writer was left.

**Fix.** A draft that holds a mapping's writes is saved at the end of any handle that they may have come through.

**Test.** The scenario `munmap-saves-nothing-while-another-writer-is-open`.

**Cost.** Like a `close`, that saves what other programs on the mount have written to the file so far.
