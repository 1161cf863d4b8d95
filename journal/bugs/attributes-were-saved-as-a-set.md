# Extended attributes were lost, or shown out of order

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. Of two machines that set different attributes at once, one lost its change. Beside unsaved writes,
`getxattr` gave an old value. An attribute of the root was confirmed and never saved.

**Cause.** The set was read, changed and saved whole with no condition, and a draft kept a whole set.

**Fix.** The save is conditional on the version that was read, and is made again if it loses. A draft keeps edits of single names, and its node learns others' attributes.
The root has no entry, so it refuses attributes.

**Cost.** A `setxattr` is repeated for each save of that file which overtakes it.

**Tests.** `attributes-set-at-once-lose-one`, `attribute-is-stale-beside-unsaved-writes`, `attribute-of-the-root-is-confirmed-and-not-saved`, `TestAnAttributeThatIsSavedWithWritesKeepsAnotherMachines`.
