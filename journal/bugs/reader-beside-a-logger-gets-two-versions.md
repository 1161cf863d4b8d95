# A reader beside a logger got two versions

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. Beside an idle appender, a reader got the start of one version and the end of the next.

**Cause.** A node that has grown follows every version, and a new descriptor shared it if it had any writer.

**Fix.** A new reader gets a node of its own if the log has a reader and only appenders. Otherwise it shares the node, which stops being a log until it grows again.

**Test.** The scenario `reader-beside-a-logger-gets-two-versions`.
