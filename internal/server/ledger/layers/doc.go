// Package layers encodes the leaves of directories as items in pages, merges layers of those, and hashes
// them into tries. Package store keeps the pages.
//
// Invariants:
//   - It has no lock, and reads no disk.
//   - The items of a layer are in the order of their tags, and an item of a newer layer hides those below.
//   - A page that cannot be cut into items gives ErrMalformed. Any other damage shows in the directory's hash.
package layers
