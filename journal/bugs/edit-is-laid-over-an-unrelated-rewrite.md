# An edit was laid over an unrelated rewrite

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. After another machine had rewritten a file and appended to it, an edit of the old text landed in the new one.

**Cause.** [An earlier fix](append-after-fallocate-erases-anothers-append.md) went by the counts of saves alone.

**Fix.** The newer version must begin with the edited one, or after locked edits must have grown by at least what was appended (`fitsOnto`). Otherwise `close` fails with `EIO`. A rewrite under the file's own lock that does not shorten it still counts as an edit.

**Test.** The scenario `edit-is-laid-over-an-unrelated-rewrite`.
