// Package webhook posts signed batches of readings to an HTTP server.
package webhook

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"fernmoor.example/reweave/internal/edge/forward"
)

const (
	// shortestSecret is 24 bytes in base64, the least that Standard Webhooks allows.
	shortestSecret = 32
	// A request that meets a server's closing of an idle connection is in doubt. Gunicorn, the quickest of the usual ones, waits 2 s.
	idleFor = time.Second
	// turnLasts is how soon one request must follow another, to be taken for its rival under a limit on their rate.
	turnLasts = time.Second
	// reachWithin is for the empty batch, which takes no work.
	reachWithin = 30 * time.Second
)

// Config says where readings go, and how.
type Config struct {
	URL           string // it may hold a token, so only its host is ever shown
	Secret        string // in base64
	Authorization string // the value of that header, if any
	TLS           *tls.Config
	Application   string
	// DiscardsRepeats lets a batch whose fate is unknown be sent again.
	DiscardsRepeats bool
}

// Receiver implements forward.Target.
type Receiver struct {
	config    Config
	host      string
	signer    *standardwebhooks.Webhook
	transport *http.Transport
	sockets   *sockets // the transport's
	sizes     sizes
	quietTill atomic.Int64 // Unix nanoseconds, as the receiver has asked
	tookAt    atomic.Int64 // the same, when it last took readings
	busyAt    atomic.Int64 // the same, when it last asked for quiet
	// resumed is the size of the next connection's batches, or nil unless the last was refused. An empty batch would then take the
	// one request that a limit on their rate allows, and a single reading would waste it.
	resumed atomic.Pointer[int]
	// anew makes a connection for each request. On an old one, a lost link would look like a slow receiver.
	anew *Receiver
}

// New checks the settings, and connects to nothing.
func New(config Config) (*Receiver, error) {
	target, err := url.Parse(config.URL)
	switch {
	case err != nil || target.Hostname() == "" || target.Scheme != "http" && target.Scheme != "https":
		return nil, errors.New("the URL must be https://HOST/PATH, or http://")
	case target.User != nil:
		return nil, errors.New("the URL must hold no login; put the header's value in REWEAVE_HTTP_AUTHORIZATION")
	case config.TLS != nil && target.Scheme != "https":
		return nil, errors.New("TLS needs an https:// URL")
	case !httpguts.ValidHeaderFieldValue(config.Authorization):
		return nil, errors.New("REWEAVE_HTTP_AUTHORIZATION has a line break or another control character")
	}
	signer, err := standardwebhooks.NewWebhook(config.Secret)
	if err != nil || len(config.Secret) < shortestSecret {
		return nil, errors.New("REWEAVE_HTTP_SECRET must hold at least 24 random bytes in base64, as `openssl rand -base64 32` prints them")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.IdleConnTimeout = config.TLS.Clone(), idleFor
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	opened := &sockets{dial: transport.DialContext}
	transport.DialContext = opened.DialContext
	// The HTTP/2 that is built into Go 1.26 posts again after a PROTOCOL_ERROR, which does not say that the server did nothing.
	if err := http2.ConfigureTransport(transport); err != nil { //nolint:staticcheck // its successor is that built-in one
		return nil, err
	}
	anew := http.DefaultTransport.(*http.Transport).Clone()
	anew.TLSClientConfig, anew.DisableKeepAlives = config.TLS.Clone(), true
	anew.DialContext, anew.TLSHandshakeTimeout = (&net.Dialer{Timeout: forward.ReachWithin}).DialContext, forward.ReachWithin
	r := &Receiver{config: config, host: target.Host, signer: signer, transport: transport, sockets: opened}
	r.anew = &Receiver{config: config, host: r.host, signer: signer, transport: anew}
	r.sizes.ceiling = largestBatch
	return r, nil
}

// Reach sees whether the receiver takes a new connection promptly, and then an empty batch. One that says "not now" is within reach.
func (r *Receiver) Reach(ctx context.Context) error {
	if time.Now().Add(-turnLasts).UnixNano() < r.quietTill.Load() { // the next request is the readings'
		return nil
	}
	if a := r.anew.postNothing(ctx); a.busyFor == 0 {
		return a.err
	}
	return nil
}

// postNothing comes before any readings, so that a receiver which is down, or has another secret, puts none in doubt.
func (r *Receiver) postNothing(ctx context.Context) answer {
	ctx, cancel := context.WithTimeout(ctx, reachWithin)
	defer cancel()
	a := r.post(ctx, nil)
	if a.err != nil {
		a.err = fmt.Errorf("the receiver at %s does not take an empty batch: %w", r.host, a.err)
	}
	return a
}

// Connect implements forward.Target.
func (r *Receiver) Connect(ctx context.Context) (forward.Conn, error) {
	if err := r.awaitTurn(ctx); err != nil {
		return nil, err
	}
	if size := r.resumed.Swap(nil); size != nil {
		return &conn{Receiver: r, size: *size}, nil
	}
	a := r.postNothing(ctx)
	if a.busyFor > 0 {
		r.keepQuiet(a.busyFor)
		a.err = r.awaitTurn(ctx)
	}
	if a.err != nil {
		r.hangUp()
		return nil, a.err
	}
	r.sizes.forgetTaken()
	return &conn{Receiver: r}, nil
}

func (r *Receiver) keepQuiet(d time.Duration) {
	r.busyAt.Store(time.Now().UnixNano())
	r.quietTill.Store(time.Now().Add(d).UnixNano())
}

func (r *Receiver) awaitTurn(ctx context.Context) error {
	return sleep(ctx, time.Until(time.Unix(0, r.quietTill.Load())))
}

// hangUp leaves the next request a new connection.
func (r *Receiver) hangUp() {
	r.sockets.closeAll()
	r.transport.CloseIdleConnections()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
