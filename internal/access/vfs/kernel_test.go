//go:build linux

package vfs

import (
	"syscall"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// noKernel caches nothing, so there is nothing to tell it.
type noKernel struct{}

func (noKernel) DropPages(uint64, int64, int64) error     { return nil }
func (noKernel) DropAttributes(uint64) error              { return nil }
func (noKernel) Store(uint64, int64, []byte) error        { return nil }
func (noKernel) SyncSize(uint64) error                    { return nil }
func (noKernel) Size(uint64) (int64, error)               { return 0, syscall.ENOTCONN }
func (noKernel) MapsDirectFiles() bool                    { return false }
func (noKernel) FileID(inode uint64) proc.FileID          { return proc.FileID{Inode: inode} }
func (noKernel) Prune([]uint64) error                     { return nil }
func (noKernel) Invalidate(uint64, string) error          { return nil }
func (noKernel) Visit(string) error                       { return nil }
func (noKernel) CoveredPaths() ([]string, error)          { return nil, nil }
func (noKernel) WatchCovers(func([]string)) (stop func()) { return func() {} }
func (noKernel) KeepBusy() (release func(), err error)    { return func() {}, nil }
