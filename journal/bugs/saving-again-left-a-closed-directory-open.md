# Saving again left a closed directory open

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A directory of mode 700 came back with 755 if a colleague recovered first.

**Cause.** She made it to hold her file, and its maker took any directory for his own.

**Fix.** If it is newer than the chosen head, he takes from it the permissions that he had not given. He adds none, since it may be new work.

**Test.** `save-again-leaves-a-closed-directory-open`.
