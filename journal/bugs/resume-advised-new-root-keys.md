# Resume advised new root keys

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. On a backup from before `root init`, an administrator who had never seen the charter was told to choose another file for the true root key. Colleagues then could not recover.

**Cause.** `--root-key` was taken for the place of a new key.

**Fix.** If that file exists, `resume` refuses before it changes anything, and says who can resume. It cannot use the key: colleagues know the whole set of root keys, and one key does not name the others.

**Test.** `second-administrator-cannot-resume-with-the-root-key`.
