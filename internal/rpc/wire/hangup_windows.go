package wire

import "net"

// hasHungUp cannot tell here without waiting.
func hasHungUp(net.Conn) bool { return false }
