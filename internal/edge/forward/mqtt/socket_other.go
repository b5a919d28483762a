//go:build !linux

package mqtt

import "net"

// Only Linux has TCP_QUICKACK.
func acknowledgeNow(*net.TCPConn) {}
