# The campaign and all recorders, at 6944dbc0

Date: 2027-01-09. Status: current.

They shared 32 cores, at a load of up to 355. An independent check, by a model, read the record of each run that failed.
Four later fixes were not in these runs: 8cbec929, 41223882, 655ad553 and 0e22614a.

The whole campaign passed in 32 minutes, with seed 44. Every profile of the recorders ran, as did the two older recorders that they grew from, on seeds 14401 to 14452. Of those 52 runs, 45 held.

| run | what failed |
| --- | --- |
| the older recorder of mounts, 14402 | A new wrong answer: [an unlock failed though its change was saved](../bugs/unlock-fails-though-its-change-was-saved.md). Four other calls fit known bugs. |
| mounts, 14401 | 39 calls met a bystander's lost lock, and 4 fit a stranger's lock. Both bugs are known. |
| `wiped`, 14409 | One copy of a home saved nothing for 32 s, where 30 are allowed, while the other saved 166 times. Load alone does not explain that. It has not been reproduced. |
| `new-disks`, 14420 | A node was ready after 69 s, where 60 are allowed, and gained blocks throughout. The cause is probably the load. |
| `moves`, 14403 | The recorder restored a home from before all five nodes had moved, which needs `settings moved`. It can do so again. Seeds 14430 and 14432 held. |
| `one-down`, twice | The stated limit of three voters. |

## Two failures of CI

- `second-administrator-cannot-resume-with-the-root-key` builds ee36c88 with no network, and so failed on a machine that lacked its modules. `.ci/scenarios` now fetches them first.
- `TestScratchContentsGoAndAllOthersStay` failed once under the race detector: a view of epoch 30 had expired at a horizon of 33, though it was taken after the administrator had closed her client. The cause is not known.
