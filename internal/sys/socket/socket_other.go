//go:build !linux

package socket

import "net"

// Direct returns c.
func Direct(c net.Conn) net.Conn { return c }

// Undelivered is not known here.
func Undelivered(net.Conn) int { return 0 }

// A Set takes no members here.
type Set[T any] struct{}

// A Member does not exist here.
type Member struct{}

// NewSet returns one that stays empty.
func NewSet[T any](func()) *Set[T] { return new(Set[T]) }

func (*Set[T]) Add(net.Conn, T) *Member { return nil }
func (*Set[T]) Poll(ready []T) []T      { return ready }
func (*Set[T]) Mute(bool)               {}
func (*Set[T]) Close()                  {}
func (*Member) SetUrgent(bool)          {}
func (*Member) SetWaits(bool)           {}
