//go:build !linux

package cmdproxy

import "net"

func freeIfKilled(net.Conn, string) {}
