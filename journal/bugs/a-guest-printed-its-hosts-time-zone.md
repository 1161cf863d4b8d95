# A guest printed times in its host's zone

Date: 2027-01-05. Status: current.

**How it showed.** While a mount or `watch` in Tokyo's zone held a home, `TZ=UTC forkguard ls -l` printed Tokyo's times, with nothing to say so.
A reviewer of the commands found this bug.

**The cause.** The holder of a home runs other processes' commands, and formatted times in its own zone.

**The fix.** A guest sends its zone's offsets for all years that an entry can have. A name would not do, since a container may have other zone files than its host.
`ls -l`, `stat`, `log`, `watch`, `snapshot list` and `recover` print times with those.

**The tests.** The scenario `guest-prints-the-hosts-time-zone`, which now covers five commands, and `TestAGuestsZoneGivesTheTimesOfItsLocation` in `share`.

**The cost.** A guest's request grows by up to 10 KB. An older host ignores the zone, and an older guest gets the host's.
