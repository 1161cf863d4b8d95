# An overtaken rewrite was mixed into another machine's save

**How it showed.** Alice opened a file with `O_TRUNC` and wrote to it, Bob saved it under his lock, and she then asked for the lock. The file ended up with bytes of both.
A tester who attacked [the fix for a truncation with no lock](a-cut-with-no-lock-erased-a-later-save.md) found it, in two forms. A second, larger `ftruncate` after Bob's save was also lost.

**Cause.** That fix dropped her draft and failed the lock, but nothing refused her later writes. A buffer that was flushed, or a mapping's pages, began a new draft, which was saved into Bob's version.
If a child of hers had asked for the lock, the version before Bob's came back. And if the file had been new or empty, the truncation was left out and her writes were kept, with no error.

**Fix.** Only a bare truncation is left out, and no draft is dropped. A rewrite replaces the other version whole, as it did before that fix.

**Tests.** `TestARewriteThatWasOvertakenMixesNothing`, `TestACutWithMappedWritesIsNotLeftOut`, `TestALargerCutAfterAnothersSaveIsNotLeftOut`,
and the scenarios `overtaken-rewrite-is-mixed-into-a-holders-save` and `rewrite-of-a-new-file-is-mixed-with-a-holders-save`.

**Cost.** Bob's save is lost in this race, which is [an open bug](a-cut-with-no-lock-erased-a-later-save.md#what-is-left) again.
