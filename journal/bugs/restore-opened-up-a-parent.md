# Restore opened up a closed parent

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of restoring.

**How it showed.** Restoring a file whose directory of mode 700 was gone made that directory with mode 755.

**Cause and fix.** Missing parents got default attributes. They now get those that they had in the view.

**Test.** `restore-opens-up-a-closed-parent`.
