# An open misses an append while a rewrite goes on

Date: 2027-01-09. Status: open.

**Found by** an independent test of the mount's fixes. If an unsaved rewrite is written to between another program's `open` and its `read`, that read lacks other machines' appends.

**Cause.** The write lands where [the preview](unsaved-rewrite-hides-anothers-append.md) shows them, and only the next look puts them back.

**State.** Not tried. Putting them back after each write would copy them each time, and `tail -f` would then get their last bytes in place of each new line.

**Test.** `open-misses-an-append-while-a-rewrite-goes-on` is expected to fail.
