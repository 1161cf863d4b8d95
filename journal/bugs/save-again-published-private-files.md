# `recover --save-again` published files that had become private

2027-01-10

**How it showed.** An independent test of private directories had a newcomer read, after a restore, a file that the device had moved twice on its way into a private directory,
and a file in a zone for everyone whose parent had been private. A third case had been called a limit, and its test turned into its own control: a colleague had moved the file into a directory that then became private.

**The cause.** The list kept one number for each change, the depth of the innermost zone, and followed only the first rename that applied. Of a colleague's moves it knew nothing.

**The fix.** The list follows every rename and link, and keeps each private directory that the entry ended up inside of. All must be private again, and the file goes straight there.
A colleague's move leaves no trace, but making a directory with files private does: it breaks the keys of the zone around it, and a `resume` begins that break again.
So a file that was saved in that zone before the break is stuck, unless the device knows that nobody renamed anything in between. The user has its directory made private, or gives `--accept-readers`.

**What remains.** If neither the device nor the administrator who resumed had heard of the private directory, no trace of it is left anywhere.

**The tests.** `TestSavingAgainShowsNothingThatWasLaterMadePrivate` and `TestSavingAgainLeavesAFileThatAColleagueMayHaveMovedIntoAPrivateDirectory` in `client`, and the scenario `save-again-publishes-what-a-colleague-moved-and-made-private`.

**The cost.** After a restore from before such a directory was made, most users of the zone around it need the flag.
