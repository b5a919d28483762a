package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

const maxMessageBytes = 256 << 20

func newChannel(credential *Credential, dial func(context.Context, string) (net.Conn, error), options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+pki.AnyNodeName, append(options,
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(credentials.NewTLS(credential.ClientTLS())),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)))...)
}

// channel is a Client's connection to one node. It closes itself when the node
// falls silent, which fails every call on it at once.
//
// Silence is judged by bytes and not by answers, so a long call, a large
// message on a slow link and a slow handler are none of them taken for a dead
// node. gRPC's own keepalive cannot be set under 10 s.
type channel struct {
	*grpc.ClientConn
	credential *Credential
	node       atomic.Pointer[x509.Certificate] // as of its last opinion
	opined     atomic.Pointer[time.Time]        // when it gave that
	server     string
	calls      atomic.Int32
	heard      atomic.Bool // since the watchdog last looked
	silent     atomic.Bool
	shown      atomic.Pointer[x509.Certificate] // on the present connection
}

func openChannel(credential *Credential, server string) (*channel, error) {
	ch := &channel{credential: credential, server: server}
	var err error
	ch.ClientConn, err = newChannel(credential, func(ctx context.Context, _ string) (net.Conn, error) {
		conn, _, err := connect(ctx, server)
		if err != nil {
			return nil, err
		}
		ch.heard.Store(true)
		ch.shown.Store(credential.Certificate())
		return overheard{conn, &ch.heard}, nil
	},
		grpc.WithConnectParams(reconnect), grpc.WithPerRPCCredentials(barrier{credential}),
		// The stream's window bounds what waits for a slow handler, for each shard.
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(16<<20))
	return ch, err
}

func (ch *channel) usable() bool { return !ch.silent.Load() && ch.GetState() != connectivity.Shutdown }

// watch returns when ctx or the channel ends, or the node falls silent or is barred. It counts its own
// ticks and not time, so a pause of this process accuses nobody.
func (ch *channel) watch(ctx context.Context) {
	const tick, prodAfter = 100 * time.Millisecond, 300 * time.Millisecond
	defer ch.Close()
	for quiet := time.Duration(0); sleep(ctx, tick) && ch.usable(); {
		quiet += tick
		if ch.heard.Swap(false) || ch.calls.Load() == 0 {
			quiet = 0
		}
		if node := ch.node.Load(); node != nil && ch.credential.Trusts(node) != nil {
			quiet = silenceLimit
		}
		switch quiet {
		case prodAfter:
			go api.NewFeedClient(ch).GetTopology(ctx, &api.GetTopologyRequest{}) //nolint:errcheck // any answer will do
		case silenceLimit:
			ch.silent.Store(true)
			return
		}
	}
}

type overheard struct {
	net.Conn
	heard *atomic.Bool
}

func (c overheard) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

func nodeError(server string, err error) error { return fmt.Errorf("node %s: %w", server, err) }
