//go:build !linux

package localhttp

import "net"

// socketOwner is not written for this system, so its clients need the secret.
func socketOwner(local, remote *net.TCPAddr) (uid int, known bool) { return 0, false }
