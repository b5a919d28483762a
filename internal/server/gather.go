package server

import (
	"crypto/tls"
	"net"
	"sync"
)

// gatherBytes go to the kernel at once, at most.
const gatherBytes = 256 << 10

// gathering is a TLS connection that makes one system call for a long write. By itself, TLS
// makes one for every 16 KB, and each wakes the reader.
type gathering struct {
	*tls.Conn
	under *corked
}

func (g gathering) Write(p []byte) (int, error) {
	g.under.cork()
	n, err := g.Conn.Write(p)
	if late := g.under.uncork(); err == nil && late != nil {
		return 0, late
	}
	return n, err
}

// corked lies under TLS, and keeps its records back between cork and uncork.
type corked struct {
	net.Conn
	mu      sync.Mutex // TLS also writes by itself
	holding bool
	held    []byte
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = true
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = false
	return c.flush()
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, p...)
	if c.holding && len(c.held) < gatherBytes {
		return len(p), nil
	}
	return len(p), c.flush()
}

func (c *corked) flush() error {
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return err
}
