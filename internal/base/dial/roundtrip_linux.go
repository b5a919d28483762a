package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip takes a new connection and how long its dial took. The kernel's own measure leaves out the waits of a busy host.
func RoundTrip(conn *net.TCPConn, took time.Duration) time.Duration {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				took = min(took, time.Duration(info.Rtt)*time.Microsecond)
			}
		})
	}
	return took
}
