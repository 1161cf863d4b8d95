# A log of a tree missed what happened while a parent was moved aside

Date: 2027-01-10. Status: current.

**How it showed.** `/site` was moved aside, another was made, filled and removed, and the first was moved back. `log -r /site/www` showed none of that.
The manual called it a limit, and a review of the limits counted it as a wrong answer.

**The cause.** The log skipped each stretch at whose ends the directory was the same. The rename of a parent does not change it.

**The fix.** It also compares the versions of the directories above, as a step of the plain `log` does. Their times would not do, since those move with
every name that comes or goes there.

**The test.** `TestALogOfATreeShowsWhatHeldItsNameForAWhile`.

**The cost.** Two more reads for each stretch that is skipped, unless the directory is in the root.
