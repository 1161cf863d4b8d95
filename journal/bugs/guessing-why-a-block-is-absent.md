# Guessing why a block is absent

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the Go package.

**How it showed.** A program that read its own scratch file, after that was removed and freed, was told of tampering. And a present file whose block every node had lost was called expired, if it was opened from a listing.

**Cause.** The verdict rested on fields that each maker of a `File` had to set. `WithContent` left `Scratch` as it was, and `OpenInfo` took the base name for the path.

**Fix.** Each `Info` has the tags where it was read, and contents remember the path that they were uploaded for. One function, in `client/absent.go`, gives the verdict.
Before it accepts an excuse, it looks for the version in the present, under any name that its file has now, and in the first state that is still kept. Contents that nothing shows to have been saved accuse nobody.

**Cost.** An `Info` is 64 bytes larger. A block that is gone takes a few more round trips to explain.

**Tests.** `own-scratch-file-is-called-tampering`, `lost-present-file-is-called-expired`, `TestALostBlockIsExcusedOnlyIfNoKeptStateHasItsFile`.
