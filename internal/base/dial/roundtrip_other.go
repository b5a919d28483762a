//go:build !linux

package dial

import (
	"net"
	"time"
)

// RoundTrip takes a new connection and how long its dial took, which is all that this system tells.
func RoundTrip(_ *net.TCPConn, took time.Duration) time.Duration { return took }
