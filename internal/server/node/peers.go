package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/dial"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/replica"
)

// snapshotProtocol is the ALPN name of a stream that carries one snapshot.
const snapshotProtocol = "reweave-snapshot/1"

// peers opens connections to the other nodes.
type peers struct {
	cred   *pki.Credential
	layout *layout
	dialer net.Dialer

	mu    sync.Mutex
	conns map[uint32]*peerConn
}

type peerConn struct {
	*grpc.ClientConn
	epoch uint32
}

// newPeers dials from the address that the node listens on, if that is a
// particular one, so that firewall rules need know only that address.
func newPeers(cred *pki.Credential, l *layout, local net.Addr) *peers {
	p := &peers{cred: cred, layout: l, conns: map[uint32]*peerConn{}}
	if tcp, ok := local.(*net.TCPAddr); ok && !tcp.IP.IsUnspecified() {
		p.dialer.LocalAddr = &net.TCPAddr{IP: tcp.IP}
	}
	return p
}

func (p *peers) dialTCP(ctx context.Context, peer uint32) (net.Conn, error) {
	node := topology.Find(p.layout.get(), peer)
	if node == nil {
		return nil, fmt.Errorf("node %d is not in the topology", peer)
	}
	conn, _, err := dial.Overlapping(ctx, &p.dialer, node.Address, 200*time.Millisecond)
	return conn, err
}

func (p *peers) dial(ctx context.Context, peer uint32, protocol string) (net.Conn, error) {
	raw, err := p.dialTCP(ctx, peer)
	if err != nil {
		return nil, err
	}
	config := p.cred.PeerTLS(peer, protocol)
	config.DynamicRecordSizingDisabled = true
	conn := tls.Client(raw, config)
	if err = conn.HandshakeContext(ctx); err == nil {
		err = admissible(p.layout.get(), conn.ConnectionState().PeerCertificates[0])
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// client returns a peer's control service. It starts a new connection when the
// mesh has had to, as an old one may be waiting out a partition that is over.
func (p *peers) client(peer, epoch uint32) (control.PeerClient, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.conns[peer]; old == nil || old.epoch != epoch {
		conn, err := dialControl("passthrough:///peer", p.cred.PeerTLS(peer),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return p.dialTCP(ctx, peer) }))
		if err != nil {
			return nil, err
		}
		if p.conns[peer] = (&peerConn{conn, epoch}); old != nil {
			_ = old.Close()
		}
	}
	return control.NewPeerClient(p.conns[peer]), nil
}

func dialControl(target string, config *tls.Config, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(target, append(options,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(64<<20)))...)
}

// fetchTopology returns the newest topology of the nodes that a credential
// names, or an empty one.
func fetchTopology(ctx context.Context, cred *pki.Credential) *api.Topology {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	servers := cred.Servers()
	answers := make(chan *api.Topology, len(servers))
	for _, server := range servers {
		go func() {
			var top *api.Topology
			if conn, err := dialControl("passthrough:///"+server, cred.ClientTLS()); err == nil {
				top, _ = control.NewPeerClient(conn).GetTopology(ctx, &api.GetTopologyRequest{}) // others may answer
				_ = conn.Close()
			}
			answers <- top
		}()
	}
	newest := &api.Topology{}
	for range servers {
		if top := <-answers; top.GetVersion() > newest.Version {
			newest = top
		}
	}
	return newest
}

// transport is the replica layer's way to its peers.
type transport struct{ n *Node }

func (t transport) Queue(to replica.NodeID, msg []byte) { t.n.mesh.Queue(uint32(to), kindReplica, msg) }

func (t transport) Flush() { t.n.mesh.Flush() }

func (t transport) Dial(ctx context.Context, to replica.NodeID) (net.Conn, error) {
	return t.n.peers.dial(ctx, uint32(to), snapshotProtocol)
}
