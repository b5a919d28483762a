package mqtt

import (
	"net"
	"syscall"
)

// acknowledgeNow does not last: the kernel delays again once it sees data being answered.
func acknowledgeNow(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only if closed, as the read then does
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1) // a refusal costs only time
		})
	}
}
