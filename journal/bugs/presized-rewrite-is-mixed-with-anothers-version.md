# A presized rewrite was mixed with another version

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. After a `stat`, a linker's rewrite kept the tail of another machine's version.

**Cause.** [An earlier fix](unsaved-truncation-hides-anothers-saves.md) let a look make the truncation yield, and mapped writes do not resume one.

**Fix.** A look leaves a rewrite alone once it has a size.

**Test.** The scenario `presized-rewrite-is-mixed-with-anothers-version`.
