package server

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A node with an empty disk asks the servers of its credential for the topology, and those may all have been replaced.
// But its peers go on dialling it. So meanwhile it answers them with joinProtocol, over which the caller writes its topology and hangs up.
const (
	joinProtocol = "reweave-join/1"
	maxTopology  = 8 << 20
)

// doorman takes a topology from whichever node dials, while this one has none.
type doorman struct {
	listener    net.Listener
	running     sync.WaitGroup
	portUnknown sync.Once
	told        atomic.Pointer[api.Topology]
	// A node with an old topology may know none of its peers. seeking says that it has heard none,
	// and inviting that a stranger has dialled it since, so that the next caller is answered with joinProtocol.
	seeking, inviting atomic.Bool
}

// invite returns a tls.Config's GetConfigForClient.
func (d *doorman) invite(own *pki.Credential) configForClient {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, joinProtocol) && d.inviting.Swap(false) {
			return own.ServerTLS(joinProtocol), nil
		}
		return nil, nil
	}
}

// joinAddress returns where the node will listen, or "" if only the topology can say. Its own address is among its credential's.
func (s *server) joinAddress() (address string) {
	if s.Listen != "" {
		return s.Listen
	}
	candidates := s.Credential.Servers()
	if own := s.Credential.Address(); own != "" {
		candidates = []string{own}
	}
	for _, server := range candidates {
		_, port, err := net.SplitHostPort(server)
		if err != nil || address != "" && address != ":"+port {
			s.doorman.portUnknown.Do(func() {
				s.Logger.Warn("this node's credential does not say which port is its own, so it can join only through the servers that are listed there",
					"remedy", "if they have all been replaced, start it with --listen, or run `reweave credential renew` on its credential")
			})
			return ""
		}
		address = ":" + port
	}
	return address
}

// open listens, unless it does already. It gives up in silence, since the node's own listener will report the same failure.
func (d *doorman) open(ctx context.Context, address string, credential *pki.Credential) {
	if d.listener != nil || address == "" {
		return
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return
	}
	d.listener = listener
	d.running.Go(func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			go d.hear(ctx, tls.Server(raw, credential.ServerTLS(joinProtocol)), credential)
		}
	})
}

func (d *doorman) hear(ctx context.Context, conn *tls.Conn, own *pki.Credential) {
	defer conn.Close()
	if conn.SetDeadline(time.Now().Add(handshakeTimeout)) != nil || conn.HandshakeContext(ctx) != nil {
		return
	}
	if id, _, err := pki.Peer(conn.ConnectionState()); err != nil || id.Role != pki.Node {
		return
	}
	d.take(conn, own)
}

func (d *doorman) take(conn *tls.Conn, own *pki.Credential) {
	if top, err := readTopology(conn); err == nil && admissible(top, own.Certificate()) == nil {
		d.told.Store(top)
	}
}

// close frees the port.
func (d *doorman) close() {
	if d.listener != nil {
		_ = d.listener.Close()
		d.running.Wait()
	}
}

func readTopology(conn *tls.Conn) (*api.Topology, error) {
	data, err := io.ReadAll(io.LimitReader(conn, maxTopology))
	if err != nil {
		return nil, err
	}
	top := &api.Topology{}
	return top, top.UnmarshalVT(data)
}

// tellTopology is all that is written over joinProtocol and partedProtocol.
func tellTopology(conn *tls.Conn, top *api.Topology) error {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write(commandpb.Encode(top)); err != nil {
		return err
	}
	return conn.CloseWrite()
}
