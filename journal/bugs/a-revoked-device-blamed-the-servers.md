# A revoked device blamed the servers

Date: 2027-01-06. Status: current. Fixed. A tester of the operator's tools found this bug.

**How it showed.** A revoked device tried one save, and was told that it is not enrolled. Each later read waited for its whole `--timeout`, and then said that the servers did not answer.

**The cause.** The save stayed in the journal, and a read first waits for what an earlier run has left there. That wait went on after the nodes had refused the device, or had all given false answers.

**The fix.** The wait now ends with that failure, as the wait for a seal does (`settleInherited` in `device/read.go`). The next read waits for the save again, so none can overtake it.

**The test.** The scenario `revoked-device-blames-the-servers`, which fails without the fix.

**The cost.** None.
