package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/pki"
)

const (
	handshakeTimeout = 10 * time.Second
	maxHandshakes    = 4096
	maxCallBytes     = 4 << 20 // 50,000 meters fit
	maxCallFields    = 2 * api.MaxMetersPerCall
)

// accept serves one port to everyone. ALPN says what each connection speaks.
func (s *server) accept(ctx context.Context, listener net.Listener) {
	calls := &handedOver{Listener: listener, conns: make(chan net.Conn), done: ctx.Done()}
	services := s.newGRPCServer()
	go func() { _ = services.Serve(calls) }() // it ends when calls does
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer services.Stop()
	defer s.gate.sweep(true)

	config := s.Credential.ServerTLS(append([]string{api.StationProtocol, mesh.Protocol, lastMesh, node.SnapshotProtocol, "h2"}, olderMeshes...)...)
	config.DynamicRecordSizingDisabled = true
	lobby := newLobby(min(maxHandshakes, openFiles()/16), s.node.Load().Mustered(), s.node.Load().Intake().Door)
	config.GetConfigForClient = lobby.pass(s.refuseOtherHistories(s.doorman.invite(s.Credential)))
	complaint := &rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				s.Logger.Warn("cannot accept a connection", "error", err)
				time.Sleep(100 * time.Millisecond)
			}
			continue
		}
		visitor := lobby.enter(raw)
		go func() {
			w := &watched{Socket: intake.NewSocket(raw), gate: s.gate}
			conn := tls.Server(w, config)
			err := lobby.shake(ctx, visitor, conn)
			if err == nil {
				err = s.serveConn(ctx, w, conn, calls)
			} else if id, ok := expired(err); ok {
				complaint.Do(func() {
					s.Logger.Warn("refusing a credential that has expired", "holder", id.String(), "from", raw.RemoteAddr().String())
				})
			}
			if err != nil {
				s.Logger.Debug("connection ended", "from", raw.RemoteAddr().String(), "error", err)
				_ = w.Close()
			}
		}()
	}
}

// serveConn closes or hands over conn, unless it returns an error.
func (s *server) serveConn(ctx context.Context, w *watched, conn *tls.Conn, calls *handedOver) error {
	state := conn.ConnectionState()
	id, cert, err := pki.Peer(state)
	if err != nil {
		return err
	}
	if mayTell, refusal := s.gate.watch(w, cert); refusal != nil {
		s.refused.note(s.Logger, errors.New(status.Convert(refusal).Message()))
		if mayTell && state.NegotiatedProtocol == api.StationProtocol {
			s.node.Load().Intake().TurnAway(conn, refusal)
		} else if mayTell {
			refuseCalls(calls.Listener, conn, refusal)
		}
		return refusal
	}
	switch state.NegotiatedProtocol {
	case api.StationProtocol:
		from, err := intake.FramedSource(s.topology(), id, cert, conn, time.Now().Add(handshakeTimeout))
		if err := cmp.Or(s.gate.check(id, cert, api.Station_Offer_FullMethodName), err); err != nil {
			s.node.Load().Intake().TurnAway(conn, err)
		} else {
			s.node.Load().Intake().ServeFramed(ctx, from, conn, w.Socket)
		}
	case partedProtocol: // even a node that has been removed is told, so that it stops
		if err := tellTopology(conn, &api.Topology{Histories: s.topology().Histories}); err != nil {
			return err
		}
	case joinProtocol:
		if err := errors.Join(s.gate.check(id, cert, peerLink), conn.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
			return err
		}
		s.doorman.take(conn, s.Credential)
	case mesh.Protocol, lastMesh, node.SnapshotProtocol:
		if err := s.gate.check(id, cert, peerLink); err != nil {
			return err
		}
		if err := checkRelease(s.topology(), id.NodeID(), state.NegotiatedProtocol); err != nil {
			s.refused.note(s.Logger, err)
			return err
		}
		if topology.Find(s.topology(), id.NodeID()) == nil && s.doorman.seeking.Swap(false) {
			s.doorman.inviting.Store(true)
		}
		if err := s.node.Load().ServePeer(id.NodeID(), state.NegotiatedProtocol, conn); err != nil {
			return err
		}
	default:
		if err := checkRelease(s.topology(), id.NodeID(), state.NegotiatedProtocol); err != nil && id.Role == pki.Node {
			s.refused.note(s.Logger, err)
			return err
		}
		select {
		case calls.conns <- gathering{conn, &w.corked}:
			return nil
		case <-calls.done:
		}
	}
	return conn.Close()
}

func (s *server) newGRPCServer() *grpc.Server {
	audit := &auditLog{log: s.Logger}
	vigil := vigil{s.gate, s.node.Load().Router(), time.Now()}
	unary, large := map[string]bool{}, newLargeCalls()
	services := grpc.NewServer(
		grpc.InTapHandle(large.screen(s.gate.screen(unary, audit))),
		grpc.Creds(shaken{credentials.NewTLS(&tls.Config{MinVersion: tls.VersionTLS13})}),
		grpc.ForceServerCodecV2(turnCodec{api.Codec{MaxFields: maxCallFields}}),
		grpc.ChainUnaryInterceptor(audit.unary, s.gate.unary, vigil.unary), grpc.ChainStreamInterceptor(audit.stream, s.gate.stream, vigil.stream),
		grpc.MaxRecvMsgSize(maxCallBytes), grpc.MaxConcurrentStreams(4096),
		// A fixed window turns off the pings that would estimate one, which
		// cost as much as a station's own messages.
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(4<<20),
		grpc.WriteBufferSize(128<<10), // so that a pulse's batch takes one write. Only a connection that is writing has one
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	s.node.Load().Register(adminInTurn{services, large})
	backuppb.RegisterBackupServer(services, s.node.Load().Backup())
	for name, service := range services.GetServiceInfo() {
		for _, method := range service.Methods {
			unary["/"+name+"/"+method.Name] = !method.IsClientStream && !method.IsServerStream
		}
	}
	return services
}

// handedOver is a listener of connections whose handshake is done.
type handedOver struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (h *handedOver) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.done:
		return nil, net.ErrClosed
	}
}

// Close leaves the port open, which accept closes.
func (h *handedOver) Close() error { return nil }

// shaken tells gRPC about a TLS handshake that has already happened.
type shaken struct {
	credentials.TransportCredentials
}

func (shaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, ok := conn.(interface{ ConnectionState() tls.ConnectionState })
	if !ok {
		return nil, nil, errors.New("not a TLS connection")
	}
	return conn, credentials.TLSInfo{
		State:          secured.ConnectionState(),
		CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
	}, nil
}
