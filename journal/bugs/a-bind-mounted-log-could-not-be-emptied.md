# A bind-mounted log could not be emptied

**How it showed.** A program had a bind-mounted log open for writing, and another machine appended to it. `truncate` to size 0 then failed with `ESTALE`, every time. A tester of the mount's fixes found it.

**Cause.** [That refusal](an-open-mixed-a-mapping-with-another-version.md) keeps a truncation from bringing back an old version's bytes. It took no account of the size.

**Fix.** A truncation to size 0 keeps no old bytes, and is let through. Any other is still refused.

**Test.** `TestALogThatIsReachedWithNoLookupCanBeEmptiedAfterAnothersAppend`.

**Cost.** None that is known.
