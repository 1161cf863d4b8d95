# Checking millions of answers

**The problem.** Every answer of a run has to be checked: 63,000 a second, for up to ten minutes at five
times that, with renames of directories, racing users and sizes too small to hold a label. A check that
calls one right answer wrong is useless, and so is one that misses a stale read.

**Considered, not built.**

- A search for a linearization (Porcupine). It splits by key, and a directory's rename or listing ties
  keys together, so the history would be one piece.
- For each path, the set of values that overlapping writes allow. That needs every listing kept in full,
  as a hash cannot be matched against "any subset of 200 racing creates", and a directory's rename makes
  the sets recursive.

**Chosen.** The system says where each saved update stands in its order (`Saved.Place`; etcd's revision),
and the checker verifies that claim instead of searching for one. A false order can only make a right run
look wrong, never a wrong one right. The model keeps each name's values by step, so an answer is a few
binary searches, in parallel, and a listing is one 64-bit sum. A second pass makes a read that saw an
update early bind later reads. It is one pass, not a fixed point, so a chain of three overlapping reads
that contradict each other only together can get through.

A wrong guess: that an entry's version would give the order. It names a device and a counter, so the
client had to expose the place, which its inclusion proof already held.

**Unknown outcomes.** An update that timed out has no place and may apply at any time. Its paths are put
in doubt for the rest of the run, and unexplained answers there count as `unchecked`. Such a run has
failed anyway. Bytes that nobody wrote are wrong even there.

**Several machines.** Only updates are exchanged, one operation in twenty-one. Each process builds the
same model and judges its own reads. What is given up: a read on one machine does not bind reads on another.

**Evidence.** An in-memory file system that shares no code with the model gives no wrong answer in 40,000
operations racing on 30 paths, and neither do ext4 and etcd in 3,000 each. Each of eight planted bugs is
caught. The first real catch was in the etcd adapter: an empty `range_end` means "to the end of the keys",
and 426 of 3,000 answers were wrong.
