package mqtt

import (
	"crypto/tls"
	"net"
)

func tcpOf(socket net.Conn) *net.TCPConn {
	if secured, is := socket.(*tls.Conn); is {
		socket = secured.NetConn()
	}
	return socket.(*net.TCPConn)
}

// dropUnsentOnClose keeps the kernel from sending a closed connection's messages later, when they would follow newer ones.
func dropUnsentOnClose(socket net.Conn) {
	_ = tcpOf(socket).SetLinger(0) // fails only if closed, as the login then does
}

// prompt is a socket that has TCP acknowledge what has come before it waits for more. Mosquitto holds back small
// packets until then (Nagle's algorithm), so any packet that needs no answer would stall those behind it for 40 ms.
type prompt struct{ net.Conn }

func (p prompt) Read(into []byte) (int, error) {
	acknowledgeNow(tcpOf(p.Conn))
	return p.Conn.Read(into)
}
