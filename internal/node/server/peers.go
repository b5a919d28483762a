package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/dial"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// peers opens connections to the other nodes.
type peers struct {
	cred     *pki.Credential
	topology func() *api.Topology
	meet     func([]*api.History)
	dialer   net.Dialer

	mu    sync.Mutex
	conns map[uint32]*peerConn
}

type peerConn struct {
	*grpc.ClientConn
	epoch   uint32
	history uint64 // which it names whenever it connects
}

// newPeers dials from the address that the node listens on, if that is a
// particular one, so that firewall rules need know only that address.
func newPeers(cred *pki.Credential, topology func() *api.Topology, meet func([]*api.History), local net.Addr) *peers {
	p := &peers{cred: cred, topology: topology, meet: meet, conns: map[uint32]*peerConn{}}
	if tcp, ok := local.(*net.TCPAddr); ok && !tcp.IP.IsUnspecified() {
		p.dialer.LocalAddr = &net.TCPAddr{IP: tcp.IP}
	}
	return p
}

func (p *peers) dialTCP(ctx context.Context, peer uint32) (net.Conn, error) {
	node := topology.Find(p.topology(), peer)
	if node == nil {
		return nil, fmt.Errorf("node %d is not in the topology", peer)
	}
	return dialNode(ctx, &p.dialer, node.Address)
}

func dialNode(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, _, err := dial.Overlapping(ctx, dialer, address, 200*time.Millisecond)
	return conn, err
}

func (p *peers) tlsFor(peer uint32, protocols ...string) *tls.Config {
	top := p.topology()
	return p.cred.PeerTLS(peer, append(protocols, restoreProtocol(top), historyProtocol(top))...)
}

// Dial implements node.Network.
func (p *peers) Dial(ctx context.Context, peer uint32, protocol string) (net.Conn, error) {
	raw, err := p.dialTCP(ctx, peer)
	if err != nil {
		return nil, err
	}
	config := p.tlsFor(peer, offered(protocol)...)
	config.DynamicRecordSizingDisabled = true
	under := &dialled{Conn: raw}
	conn := tls.Client(under, config)
	err = conn.HandshakeContext(ctx)
	if err == nil {
		top, state := p.topology(), conn.ConnectionState()
		err = cmp.Or(trusted(top, state.PeerCertificates[0]), checkRelease(top, peer, state.NegotiatedProtocol))
		if err == nil && state.NegotiatedProtocol == joinProtocol {
			err = cmp.Or(tellTopology(conn, top), fmt.Errorf("node %d is still joining", peer))
		} else if err == nil && state.NegotiatedProtocol == partedProtocol {
			err = p.hearHistories(conn, peer)
		}
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return gathering{conn, &under.corked}, nil
}

// Peer returns a peer's control service. It starts a new connection when the
// mesh has had to, as an old one may be waiting out a partition that is over.
// One from the last history serves while it lasts, since the peer may be about to enter this one by it.
func (p *peers) Peer(peer, epoch uint32) (peerpb.PeerClient, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	history := p.topology().History()
	if old := p.conns[peer]; old == nil || old.epoch != epoch || old.history != history && old.GetState() != connectivity.Ready {
		conn, err := dialControl("passthrough:///peer", p.tlsFor(peer),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return p.dialTCP(ctx, peer) }))
		if err != nil {
			return nil, err
		}
		p.conns[peer] = &peerConn{conn, epoch, history}
		if old != nil {
			_ = old.Close()
		}
	}
	return peerpb.NewPeerClient(p.conns[peer]), nil
}

func dialControl(target string, config *tls.Config, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(target, append(options,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(64<<20)))...)
}

// AskTopology returns the newest topology of the nodes that a credential
// names, or of one that has dialled this node, or else an empty one.
func (s *server) AskTopology(ctx context.Context) *api.Topology {
	cred := s.Credential
	if s.node.Load() == nil { // or else the node has the port
		s.doorman.open(ctx, s.joinAddress(), cred)
	} else {
		s.doorman.seeking.Store(true)
	}
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	servers := cred.Servers()
	answers := make(chan *api.Topology, len(servers))
	dialer := grpc.WithContextDialer(func(ctx context.Context, server string) (net.Conn, error) {
		return dialNode(ctx, new(net.Dialer), server)
	})
	for _, server := range servers {
		go func() {
			var top *api.Topology
			if conn, err := dialControl("passthrough:///"+server, cred.ClientTLS(), dialer); err == nil {
				top, _ = peerpb.NewPeerClient(conn).GetTopology(ctx, &api.GetTopologyRequest{}) // others may answer
				_ = conn.Close()
			}
			answers <- top
		}()
	}
	return newestOf(answers, len(servers), &s.doorman.told)
}

// A new connection and its call take about four round trips. Once there is a topology, the slower nodes get only askOthersFor.
const askFor, askOthersFor = 10 * time.Second, time.Second

// newestOf waits for some number of answers, any of which may be nil.
func newestOf(answers <-chan *api.Topology, count int, told *atomic.Pointer[api.Topology]) *api.Topology {
	newest := &api.Topology{}
	consider := func(top *api.Topology) {
		if topology.Compare(top, newest) > 0 {
			newest = top
		}
	}
	ticker := time.NewTicker(askOthersFor)
	defer ticker.Stop()
	for consider(told.Swap(nil)); count > 0; {
		select {
		case top := <-answers:
			consider(top)
			count--
		case <-ticker.C:
			if consider(told.Swap(nil)); newest.Version > 0 {
				return newest
			}
		}
	}
	return newest
}
