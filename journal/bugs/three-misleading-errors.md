# Three misleading errors

Date: 2027-01-05. Status: current.

**How it showed.** (1) An administrator who revoked her own device was told that its next command would settle the update. (2) A damaged
journal was not `client.ErrBrokenHome`. (3) After a cut-off `rm -r D; put -r x D`, `--save-again` advised removing `D` by hand, though it
went on to save the new files there.
A reviewer of the defences against hostile users found the first, and a reviewer of the commands the other two.

**The cause.** (1) A revoked device can have nothing sealed, so it never learns the outcome. (2) The device's error had no kind.

**The fix.** (1) The command says so, and sends her to another device. It still exits 1, since it has no proof. (2) It has that kind.
(3) The advice says that the directory may hold her later saves.

**The test.** The scenario `own-revocation-promises-a-next-command`, and `TestADamagedJournalIsABrokenHome`. The third is only wording.

**The cost.** None.
