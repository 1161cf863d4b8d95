# Four flooders meet only the ration

Date: 2027-01-09. Status: open.

Found by a review of the known issues. A device [gets a window](overload-and-floods.md#one-device-floods-with-saves) only if it makes over a quarter of all updates. Four equal ones get none, and the others' operations take longer. No answer is wrong.

No fix has been tried.

**Test.** `TestFourFloodersAreHeldToAWindow` is expected to fail.
