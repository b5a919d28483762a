package place

import (
	"context"
	"net"
	"net/http"
	"time"
)

// stallAfter ends a request that has moved no byte. The library's own limit covers only the wait for an answer's headers.
const stallAfter = time.Minute

// endStalls has a transport close each connection that stalls, so that the next try uses another.
func endStalls(t *http.Transport, after time.Duration) *http.Transport {
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return moving{conn, after}, nil
	}
	return t
}

// moving puts both deadlines off at each read and write, since a read waits all through a long upload.
type moving struct {
	net.Conn
	within time.Duration
}

func (c moving) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.within)) // it fails only if the read does
	return c.Conn.Read(p)
}

func (c moving) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.within))
	return c.Conn.Write(p)
}
