# A write at a forgotten end overwrote an append

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the limits found it. After 64 further appends, a write at what had been the end replaced a saved line, with no error.

**Cause.** The mount remembered 64 former ends, and dropped the others.

**Fix.** Old ends are joined into a span, and a write within that fails with `ESTALE`. Only ends that concern the same descriptors are joined.

**Test.** `TestNoFormerEndIsForgotten`.

**Cost.** A descriptor that was open before them cannot edit those old appends until it locks the file or opens it again.
