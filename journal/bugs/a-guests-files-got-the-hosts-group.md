# A guest's files got its host's group

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. Under `sg`, `get` made a file of mode 640 in the group of the gateway that held the home.

**Cause.** The host makes the files, and the two processes' groups were not compared.

**Fix.** `get` and `sync` are refused there, with the ways out. A host without privilege cannot make files in a group that it lacks, and changing the group afterwards would undo what a set-group-id folder asks for. Commands that only read still run.

**Test.** `TestAHostTakesItsGuestsWordOnInputsAndStreams`.
