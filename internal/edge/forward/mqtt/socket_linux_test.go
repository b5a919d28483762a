package mqtt

import (
	"cmp"
	"net"
	"syscall"
	"testing"
)

func TestEachReadEndsTheDelayOfTCPAcknowledgements(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer socket.Close()
	raw, err := tcpOf(socket).SyscallConn()
	check(err)
	var quick int
	check(raw.Control(func(fd uintptr) {
		delaying := syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0) // as the kernel does in a dialogue
		_, reading := prompt{socket}.Read(nil)
		quick, err = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK)
		err = cmp.Or(delaying, reading, err)
	}))
	if check(err); quick != 1 {
		t.Error("acknowledgements are still delayed")
	}
}
