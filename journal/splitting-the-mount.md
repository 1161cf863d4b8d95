# Splitting the mount

Date: 2027-01-10. Status: current, and not finished.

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

**Not done.**

- An open file's state is still a set of flags. `refused`, `appended` and `isNew` occur in most combinations, so five named states do not cover them without a change of behaviour.
- One mutex still guards all nodes' fields. It is never held while waiting, and a node's own lock guards its bytes. Nobody has measured it as a bottleneck.
- `TestContentsAgainstAModel` still needs a kernel, since the kernel's sizes and pages are a part of what it checks. `TestTurnsAgainstAModel` needs none.
