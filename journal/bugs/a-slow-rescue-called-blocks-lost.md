# A slow rescue called blocks lost

**How it showed.** A review of the time limits found it. An update whose blocks each had only one copy was void if making the second copies took over three seconds in all.

**Fix.** Each block that is copied renews that limit (`sys/stall`).

**Test.** `TestBlocksAreNotLostWhileTheirRescueAdvances`, in which all 480 counted as lost before.

**Cost.** Such an update now waits for as long as the copying takes.
