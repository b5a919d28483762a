package server

import (
	"crypto/tls"
	"net"
	"sync"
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
	expected atomic.Int64
	held     *[]byte // TLS writes one record at a time
}

// Connections share the memory for that, so an idle one has none, and a busy one finds it in the cache.
var heldRecords = sync.Pool{New: func() any { return new([]byte) }}

func (c *corked) writeTo(conn net.Conn, p []byte) (int, error) {
	more := c.expected.Load() > 0 && c.expected.Add(-int64(len(p))) > 0
	if c.held == nil {
		if !more {
			return conn.Write(p)
		}
		c.held = heldRecords.Get().(*[]byte)
		*c.held = (*c.held)[:0]
	}
	*c.held = append(*c.held, p...)
	if more && len(*c.held) < gatherBytes {
		return len(p), nil
	}
	_, err := conn.Write(*c.held)
	heldRecords.Put(c.held)
	c.held = nil
	return len(p), err
}

// dialled is a connection to a peer, under its TLS.
type dialled struct {
	net.Conn
	corked
}

func (d *dialled) Write(p []byte) (int, error) { return d.writeTo(d.Conn, p) }
