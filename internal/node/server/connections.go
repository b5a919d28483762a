package server

import (
	"context"
	"crypto/x509"
	"net"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/pki"
)

const (
	// A client needs one connection to a node, and a few more while it moves. A shared agent needs that for each gateway.
	connectionsOfOneCredential, connectionsOfOneGateway = 1024, 4
	// mostRefused connections at a time are told why. Any more are only closed, since each takes a file.
	mostRefused = 16
)

// openFiles is how many the process may have.
func openFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on bad arguments
	return int(min(limit.Cur, 1<<30))
}

// connectionQuota keeps clients from taking the files that the node needs for its log and feeds, and one of them from
// shutting the others out. The gate's mu guards it.
type connectionQuota struct {
	files        int
	all, refused int
	bySerial     map[string]int
}

// take counts a connection until release is called. If it is one too many, refusal says so, and release is nil unless there is room to tell it that.
func (q *connectionQuota) take(cert *x509.Certificate) (release func(), refusal error) {
	id, _ := pki.IdentityOf(cert) // one that has none is refused for that
	if id.Role == pki.Node {
		return func() {}, nil
	}
	serial, room := pki.Serial(cert), q.files/4*3
	most := min(connectionsOfOneCredential, room/4) + connectionsOfOneGateway*len(pki.GatewaysOf(cert))
	if id.Role == pki.Admin { // who must get in to revoke the others
		room += q.files / 32
	}
	switch {
	case q.bySerial[serial] >= most:
		refusal = status.Errorf(codes.Unavailable, "a credential of %s has %d connections to one node, and more are refused: its program must close those that it no longer uses", id, most)
	case q.all >= room:
		refusal = status.Errorf(codes.Unavailable, "a node refuses connections, since clients have three quarters of its %d open files: raise that limit", q.files)
	default:
		q.all++
		q.bySerial[serial]++
		return func() {
			q.all--
			if q.bySerial[serial]--; q.bySerial[serial] == 0 {
				delete(q.bySerial, serial)
			}
		}, nil
	}
	if q.refused == mostRefused {
		return nil, refusal
	}
	q.refused++
	return func() { q.refused-- }, refusal
}

// refuseCalls answers a connection's calls with an error for a second, and then closes it.
func refuseCalls(listener net.Listener, conn net.Conn, refusal error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	one := &handedOver{Listener: listener, conns: make(chan net.Conn, 1), done: ctx.Done()}
	one.conns <- conn
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return refusal }), grpc.MaxConcurrentStreams(16))
	_ = server.Serve(one) // it ends when ctx does
	_ = conn.Close()
	server.Stop()
}
