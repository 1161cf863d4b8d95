# The gateway took a slow upload for silence, and its 504 hid a save

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. On a link of 5 Mbit/s each `PUT` of 24 MB got 504. A job's `PUT` that was saved but not confirmed got the text of one that was not saved.

**The cause.** The gateway had a timer of its own, which did not follow the client's progress. The text went by the error alone.

**The fix.** It uses the commands' watchdog. The exchange records how much of it is saved, and the text says that.

**The test.** `connectors/gateway-takes-a-slow-upload-for-silent-servers`, `connectors/gateways-504-hides-that-a-jobs-change-is-saved`.

**The cost.** One goroutine for each request.
