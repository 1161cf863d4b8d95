# Changes to a home were lost

Date: 2027-01-05. Status: current.

**How it showed.** Of two `settings` commands at once, one could exit 0 with no effect. Two `passphrase` commands, of which one
was killed, could leave the only key empty. One that failed could have changed the passphrase without saying so. A `join` that was
killed left a "damaged" home that no later `join` mended.
A reviewer of accidents with honest servers found these bugs at commit 17496af.

**The cause.** Nothing locked the settings from the read to the write, or the key's one temporary file. A new home's key file is
made empty first, to claim it.

**The fix.** Whoever changes the key or the settings holds the folder's lock. A failed `passphrase` says that either may be in
force. A new home gets its key last, and one with an empty key that has never been used counts as no device.

**The test.** The scenarios `settings-at-once-lose-one`, `two-passphrase-commands-lose-the-key`,
`failed-passphrase-has-changed-it` and `killed-join-leaves-a-home-that-cannot-join`.

**The cost.** Commands that start meanwhile wait for such a change.
