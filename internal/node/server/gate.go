package server

import (
	"cmp"
	"context"
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/pki"
)

// gate checks who calls, and cuts off a holder whose credential is revoked
// or runs out.
type gate struct {
	topology func() *api.Topology
	roster   *roster.Roster
	mu       sync.Mutex
	open     map[net.Conn]pass
	quota    connectionQuota
}

// pass is what let a connection in.
type pass struct {
	cert   *x509.Certificate
	expiry *time.Timer
	leave  func(time.Time) // tells the roster
	// release gives its place in the quota back.
	release func()
	// revokedGateways counts those of a shared agent that were revoked already.
	revokedGateways int
	// barredBy is the topology under which it was made, if that barred it. While that lasts, it gets only refusals.
	barredBy *api.Topology
}

func newGate(topology func() *api.Topology, seen *roster.Roster) *gate {
	return &gate{topology: topology, roster: seen, open: map[net.Conn]pass{}, quota: connectionQuota{files: openFiles(), bySerial: map[string]int{}}}
}

// admissible says why a topology bars a certificate, if it does.
func admissible(top *api.Topology, cert *x509.Certificate) error {
	id, err := pki.IdentityOf(cert)
	switch {
	case err != nil:
		return status.Error(codes.Unauthenticated, err.Error())
	case pki.OfAnotherRestore(top.Revoked, cert):
		return status.Errorf(codes.Unauthenticated, "%s belongs to another restore of this cluster", id)
	case pki.Revoked(top.Revoked, cert):
		return status.Errorf(codes.Unauthenticated, "the credential of %s is revoked", id)
	case id.Role == pki.Node && topology.Find(top, id.NodeID()).GetState() == api.NodeState_NODE_STATE_REMOVED:
		return status.Errorf(codes.Unauthenticated, "%s has been removed from the cluster", id)
	}
	return nil
}

func (g *gate) check(id pki.Identity, cert *x509.Certificate, method string) error {
	if !slices.Contains(permitted[method], id.Role) {
		return status.Errorf(codes.PermissionDenied, "a %s credential may not use %s", id.Role, strings.TrimPrefix(method, "/"))
	}
	top := g.topology()
	return cmp.Or(admissible(top, cert), undoubted(top, cert, serviceOf(method)))
}

// undoubted refuses a credential whose revocation the cluster may have lost. While the recovery lasts, the code has readers wait for the operator's word.
func undoubted(top *api.Topology, cert *x509.Certificate, service string) error {
	id, _ := pki.IdentityOf(cert) // admissible refuses one that has none
	if !topology.Doubts(top, id, pki.Serial(cert)) {
		return nil
	}
	recovery, code := topology.SetBack(top), codes.Unauthenticated
	if !recovery.Finished && service == api.Feed_ServiceDesc.ServiceName {
		code = codes.Unavailable
	}
	return status.Errorf(code, "the credential of %s is older than %s, which may have undone its revocation. To let it in, run `reweave credential admit --serial %s` "+
		"with the admin credential that restore wrote or accept-loss used, or with a new one", id, topology.Cause(recovery), pki.Serial(cert))
}

// trusted says why a topology allows no connection with a certificate's holder, if it allows none.
func trusted(top *api.Topology, cert *x509.Certificate) error {
	return cmp.Or(admissible(top, cert), undoubted(top, cert, ""))
}

func (g *gate) checkCall(ctx context.Context, method string) error {
	id, cert, err := pki.Caller(ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	return g.check(id, cert, method)
}

// screen refuses a unary call as soon as its headers come. The interceptors see such a call only once its request
// has been read, so anyone with a certificate, even a revoked one, could fill the node's memory with unfinished requests.
func (g *gate) screen(unary map[string]bool, audit *auditLog) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (_ context.Context, err error) {
		if unary[info.FullMethodName] {
			if err = g.checkCall(ctx, info.FullMethodName); err != nil {
				audit.record(ctx, info.FullMethodName, nil, status.Code(err).String())
			} else {
				ctx = audit.expect(ctx, info.FullMethodName)
			}
		}
		return ctx, err
	}
}

// unary checks again, since the caller may have been revoked while it sent its request.
func (g *gate) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := g.checkCall(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	if r, ok := request.(*api.StatusRequest); ok && info.FullMethod == api.Admin_GetStatus_FullMethodName {
		if err := checkStep(ctx, r.AuthorityStep); err != nil {
			return nil, err
		}
	}
	return handle(ctx, request)
}

// checkStep refuses word of a step that the caller cannot have taken, since the nodes never forget one.
// A step is taken only with a credential of the one before.
func checkStep(ctx context.Context, step uint32) error {
	id, cert, err := pki.Caller(ctx)
	if step > 0 && id.Role != pki.Admin {
		return status.Errorf(codes.PermissionDenied, "a %s credential may not set authority_step", id.Role)
	}
	if err == nil && step > pki.StepOf(cert)+1 {
		return status.Errorf(codes.InvalidArgument, "authority_step is %d, but the caller's credential is of step %d", step, pki.StepOf(cert))
	}
	return err
}

func (g *gate) stream(server any, s grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := g.checkCall(s.Context(), info.FullMethod); err != nil {
		return err
	}
	return handle(server, s)
}

// watched is a connection that the gate can close.
type watched struct {
	*intake.Socket
	gate *gate
	corked
}

func (w *watched) Write(p []byte) (int, error) { return w.writeTo(w.Socket, p) }

func (w *watched) Close() error {
	w.gate.mu.Lock()
	if p, ok := w.gate.open[w.Socket]; ok {
		p.expiry.Stop()
		p.leave(time.Now())
		p.release()
		delete(w.gate.open, w.Socket)
	}
	w.gate.mu.Unlock()
	return w.Socket.Close()
}

// watch must come before the first check of the connection, so that a
// revocation reaches it either way. One that is refused must be closed, at once unless it may be told why.
func (g *gate) watch(w *watched, cert *x509.Certificate) (mayTell bool, refusal error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	release, refusal := g.quota.take(cert)
	if release == nil {
		return false, refusal
	}
	top := g.topology()
	p := pass{cert: cert, leave: func(time.Time) {}, release: release, revokedGateways: len(pki.RevokedGateways(top.Revoked, cert))}
	if trusted(top, cert) != nil {
		p.barredBy = top
	}
	// Nodes tell of their own credentials. One that is barred must not pass for the latest of its identity.
	if id, _ := pki.IdentityOf(cert); id.Role != pki.Node && admissible(top, cert) == nil {
		p.leave = g.roster.Connect(&api.Holder{Identity: id.String(), Serial: pki.Serial(cert), Origin: pki.OriginOf(cert), Step: pki.StepOf(cert), ExpiresUnix: cert.NotAfter.Unix(), LastSeenUnixMs: time.Now().UnixMilli()})
	}
	// A timer is deaf to a stepped wall clock. A holder with a renewal just reconnects.
	p.expiry = time.AfterFunc(time.Until(cert.NotAfter), func() { _ = w.Close() })
	g.open[w.Socket] = p
	return true, refusal
}

// hangUp cuts off a consumer for whom too much waits.
func (s *server) hangUp(call context.Context) {
	caller, ok := peer.FromContext(call)
	if !ok {
		return
	}
	s.gate.mu.Lock()
	defer s.gate.mu.Unlock()
	for conn := range s.gate.open {
		if conn.RemoteAddr() == caller.Addr && conn.Close() == nil {
			id, _, _ := pki.Caller(call)
			s.Logger.Warn("closed the connection of a consumer that had stopped reading, to free memory", "holder", id.String(), "from", caller.Addr.String())
		}
	}
}

// sweep closes the connections that the topology now bars, or all of them.
// Their holders learn why when they connect again, so it spares those that this topology has barred from their start.
func (g *gate) sweep(all bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	top, revokedGateways := g.topology(), map[string]int{} // by certificate, since a shared agent has a thousand connections
	for conn, p := range g.open {
		revoked, known := revokedGateways[string(p.cert.Signature)]
		if !known {
			revoked = len(pki.RevokedGateways(top.Revoked, p.cert))
			revokedGateways[string(p.cert.Signature)] = revoked
		}
		if all || p.barredBy != top && trusted(top, p.cert) != nil || revoked > p.revokedGateways {
			_ = conn.Close()
		}
	}
}
