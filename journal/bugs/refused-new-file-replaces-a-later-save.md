# A refused new file replaced a later save

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A half-written new file that a quota had refused replaced another job's confirmed file, when its writer was killed.

**Cause.** The refusal freed the name but kept the draft, whose last `close` joined the other file as a rival's.

**Fix.** A new file that has been refused replaces nothing that has taken its name: it is dropped, and `close` fails. Appends may still join that file.

**Test.** The scenario `refused-new-file-replaces-a-later-save`.
