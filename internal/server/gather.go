package server

import (
	"crypto/tls"
	"net"
	"sync/atomic"
)

// gatherBytes are the most that wait for more.
const gatherBytes = 256 << 10

// gathering is a TLS connection that makes one system call for a long write. By itself, TLS
// makes one for every 16 KB, and each wakes the reader.
type gathering struct {
	*tls.Conn
	under *corked
}

func (g gathering) Write(p []byte) (int, error) {
	g.under.expected.Store(int64(len(p)))
	return g.Conn.Write(p)
}

// corked lies under TLS, and keeps its records back while more bytes are expected. Records
// are longer than what they carry, so the last of a write never waits.
type corked struct {
	net.Conn
	expected atomic.Int64
	held     []byte // TLS writes one record at a time
}

func (c *corked) Write(p []byte) (int, error) {
	c.held = append(c.held, p...)
	if c.expected.Add(-int64(len(p))) > 0 && len(c.held) < gatherBytes {
		return len(p), nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return len(p), err
}
