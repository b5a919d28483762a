package webhook

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"fernmoor.example/reweave/internal/edge/forward"
)

// serveFrames speaks just enough HTTP/2 to end each whole request as it is told.
func serveFrames(c *tls.Conn, end func(f *http2.Framer, stream uint32)) {
	_, _ = io.CopyN(io.Discard, c, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(c, c)
	for err := framer.WriteSettings(); err == nil; {
		var f http2.Frame
		f, err = framer.ReadFrame()
		if data, ok := f.(*http2.DataFrame); ok && data.StreamEnded() {
			end(framer, data.StreamID)
		}
	}
}

func TestHTTP2RepeatsOnlyWhatTheServerSaysItDidNotBegin(t *testing.T) {
	reset := func(code http2.ErrCode) func(*http2.Framer, uint32) error {
		return func(f *http2.Framer, stream uint32) error { return f.WriteRSTStream(stream, code) }
	}
	for name, c := range map[string]struct {
		first    func(*http2.Framer, uint32) error
		want     forward.Fate
		requests int32
	}{
		"a protocol error":  {reset(http2.ErrCodeProtocol), forward.Unsure, 1},
		"an internal error": {reset(http2.ErrCodeInternal), forward.Unsure, 1},
		"a refused stream":  {reset(http2.ErrCodeRefusedStream), forward.Delivered, 2},
		"a proxy's reload":  {func(f *http2.Framer, _ uint32) error { return f.WriteGoAway(0, http2.ErrCodeNo, nil) }, forward.Delivered, 2},
	} {
		var requests atomic.Int32
		server := httptest.NewUnstartedServer(nil)
		server.EnableHTTP2 = true
		server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){http2.NextProtoTLS: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			serveFrames(conn, func(f *http2.Framer, stream uint32) {
				const status200 = 0x88 // in HPACK's static table
				if requests.Add(1) == 1 {
					_ = c.first(f, stream)
				} else {
					_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte{status200}, EndHeaders: true, EndStream: true})
				}
			})
		}}
		server.StartTLS()
		receiver, err := New(Config{URL: server.URL, Secret: secret, TLS: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}})
		if err != nil {
			t.Fatal(err)
		}
		if a := receiver.post(t.Context(), readings(1)); a.fate != c.want || requests.Load() != c.requests {
			t.Errorf("%s: fate %d after %d requests: %v", name, a.fate, requests.Load(), a.err)
		}
		server.CloseClientConnections()
		server.Close()
	}
}

// A standby takes over only once the forwarder has said so.
func TestAReceiverBehindALostLinkIsSoonOutOfReach(t *testing.T) {
	var cut atomic.Bool
	pass := func() {
		if cut.Load() {
			<-t.Context().Done()
		}
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { pass() }))
	server.EnableHTTP2, server.TLS = true, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { pass(); return server.TLS, nil }}
	server.StartTLS()
	t.Cleanup(server.Close)
	receiver, err := New(Config{URL: server.URL, Secret: secret, TLS: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}})
	if err == nil {
		_, err = receiver.Connect(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	cut.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), reachWithin*2/3)
	defer cancel()
	if err := receiver.Reach(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("it waited as for a slow receiver: %v", err)
	}
}

// blackHole is a connection whose writes block, once it is dead.
type blackHole struct {
	net.Conn
	dead    *atomic.Bool
	blocked chan<- struct{}
	closed  context.Context
	close   context.CancelFunc
}

func (b blackHole) Write(p []byte) (int, error) {
	if !b.dead.Load() {
		return b.Conn.Write(p)
	}
	select {
	case b.blocked <- struct{}{}:
	default:
	}
	<-b.closed.Done()
	return 0, net.ErrClosed
}

func (b blackHole) Close() error { b.close(); return b.Conn.Close() }

func TestAConnectionThatDiedInAWriteIsNotUsedAgain(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	receiver, err := New(Config{URL: server.URL, Secret: secret, TLS: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}})
	if err != nil {
		t.Fatal(err)
	}
	var dead, mended atomic.Bool
	blocked, dial := make(chan struct{}, 1), receiver.sockets.dial
	receiver.sockets.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil || mended.Load() {
			return conn, err
		}
		closed, closeIt := context.WithCancel(t.Context())
		return blackHole{conn, &dead, blocked, closed, closeIt}, nil
	}
	conn, err := receiver.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	dead.Store(true)
	sending, giveUp := context.WithCancel(t.Context())
	go func() { <-blocked; giveUp() }()
	if conn.Send(sending, readings(1)) == nil {
		t.Fatal("the reading got through")
	}
	conn.Close()
	mended.Store(true)
	// As a Retrier does, since the transport may take a moment to notice.
	for ctx, cancel := context.WithTimeout(t.Context(), reachWithin/2); ; time.Sleep(10 * time.Millisecond) {
		if _, err := receiver.Connect(ctx); err == nil {
			cancel()
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}
