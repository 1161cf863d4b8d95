# Deferred changes made a mount list all of a large directory

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. The first name cost the whole listing.

**Cause.** Only a saved version can be listed in two steps.

**Fix.** A directory of over 1,024 entries waits for the queue, and is then listed as saved.

**Test.** `TestALargeDirectoryIsListedOnlyInPartBesideDeferredChanges`.

**Cost.** Such a listing waits for one or two updates.
