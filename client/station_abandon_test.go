package client

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
)

// Only a reset shows that the kernel has given up what was unsent. After a usual close it goes on trying for minutes.
func TestAClosedLinkSendsNothingLater(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	station, _, err := connect(t.Context(), listener.Addr().String())
	check(t, err)
	node := must(listener.Accept())
	for node.RemoteAddr().String() != station.LocalAddr().String() { // a slow dial is overlapped by others
		node.Close()
		node = must(listener.Accept())
	}
	defer node.Close()
	station.Close()
	if _, err := io.Copy(io.Discard, node); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the node's side ended with %v, and not with a reset", err)
	}
}
