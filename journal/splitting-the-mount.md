# Splitting the mount

Date: 2027-01-10. Status: current.

**Problem.** `mount.fileSystem` had 409 methods and spoke FUSE throughout. The command line imported the mount only to replay deferred changes, and no test of its rules could run without FUSE's types.

**How the parts were found.** We expected a knot. But the graph of calls among those methods had one cycle of five, and no other of more than two. So they were put into layers by file,
a script listed each call that went upwards, and single methods moved until there was none. Programs on `go/types` then rewrote the receivers and exported what crossed a package.

| option | |
| --- | --- |
| Embed the layers in each other | No call changes, but the top type still has every method, and nothing shows what a part uses |
| A package for each layer | Nearly all of `node`'s fields would be exported |
| **Types with named fields for those below, in one package; packages for what needs no node** | Chosen. A call upwards does not compile |

`vfs` has ten parts and `FS`, of which the largest has about 55 methods. `mount` only translates. `writeback`, `meta`, `source`, `holders` and `sys/proc` are packages.
A `merge` gets the facts about its node as fields, and takes no lock.

A file's [named states and its own lock](a-lock-for-each-file.md) came later.

**Not done.**

- `TestContentsAgainstAModel` still needs a kernel, since the kernel's sizes and pages are a part of what it checks. `TestTurnsAgainstAModel` needs none.
