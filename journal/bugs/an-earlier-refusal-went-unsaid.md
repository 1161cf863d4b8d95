# An earlier refusal went unsaid

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. A command's unanswered save was sent again by the next, and refused, with no word.

**Cause.** Only success and "void" were reported.

**Fix.** Every outcome is.

**Test.** `refused-save-of-an-earlier-command-is-dropped-in-silence`.
