// Package pins is a model of pins, with a search that visits each of its states within some bounds.
// It is in Go because its claims range over every tally that a device could hold, which Promela says badly.
//
// Devices read, save, lock, lose power and swap notes. Honest servers keep one history, which a restore
// may cut short. Hostile ones keep two, make up epochs that nobody can vouch for, and put any pins in
// a tally. Hashes, signatures and vouches are perfect, so a branch and a size stand for a root.
//
// With hostile servers, the claims are:
//   - if two devices gave out results on two sides of a fork, both say "forked" on one exchange of notes.
//     Across a resume, the one in the earlier generation does;
//   - the same goes for a read that misses finished work, and for two holders of one lock;
//   - so it does for a job, once a person's device has countersigned its result, as one has if the job succeeded;
//   - a copied home, or a job with no other countersigner, may get "unproven" there, but never "consistent";
//   - an update of a protected directory is never shown late, whoever vouches.
//
// With honest servers:
//   - no read misses finished work;
//   - no note raises an alarm, however old it is, except on a device that a restore has cut off;
//   - no colleague can make a note or evidence that convicts the nodes;
//   - a job leaves nothing in the tally, whenever it is killed;
//   - a device's pins stay within the cap, and one that has reached it can get below it.
package pins
