package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// wire is a stream to a node. One goroutine may send while another receives.
type wire interface {
	send(batch encoded) error
	receive(*api.Receipt) error
	// node returns the other end's certificate, once a receipt has come.
	node() *x509.Certificate
}

// TurnedAwayError is a node's reason for ending a station's stream, such as a revoked credential. The GRPC transport gives a status instead.
type TurnedAwayError string

func (e TurnedAwayError) Error() string { return string(e) }

// busyError is a node's answer in place of a handshake.
type busyError struct{ wait time.Duration }

func (busyError) Error() string { return "the node has no room for more stations just now" }

// nextReceipt overwrites r, and turns a node's last word into an error.
func nextReceipt(w wire, r *api.Receipt) error {
	r.Turn, r.Invitations = nil, nil
	r.Forwarding = api.Forwarding_FORWARDING_NONE
	r.Acked, r.Refused, r.Move, r.Error, r.Servers, r.Barred = r.Acked[:0], r.Refused[:0], false, "", nil, nil
	r.ReadingBytes, r.Peers, r.ClosedLots = nil, nil, 0
	r.PulseUs, r.NextPulseUs, r.ClockS = 0, 0, 0
	if err := w.receive(r); err != nil {
		return err
	}
	if r.Error != "" {
		return TurnedAwayError(r.Error)
	}
	return nil
}

// open starts the transport on conn, for as long as ctx lasts.
func (t Transport) open(ctx context.Context, conn net.Conn, credential *Credential, gateway frame.EUI64) (wire, error) {
	if t == GRPC {
		if gateway != 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, api.GatewayMetadata, gateway.String())
		}
		return openGRPC(ctx, conn, credential)
	}
	secure := tls.Client(conn, credential.ClientTLS(api.StationProtocol))
	if err := secure.Handshake(); err != nil {
		if wait, busy := api.BusyFor(err); busy {
			return nil, busyError{wait}
		}
		return nil, err
	}
	if secure.ConnectionState().NegotiatedProtocol != api.StationProtocol {
		return nil, fmt.Errorf("the node does not speak %s", api.StationProtocol)
	}
	if gateway != 0 {
		if _, err := secure.Write(binary.BigEndian.AppendUint64(nil, uint64(gateway))); err != nil {
			return nil, err
		}
	}
	return &framedWire{conn: secure}, nil
}

type framedWire struct {
	conn    *tls.Conn
	batch   encoded // a field, so that passing it as a Message allocates nothing
	out, in []byte
}

func (w *framedWire) send(batch encoded) (err error) {
	w.batch = batch
	w.out, err = api.AppendFramed(w.out[:0], &w.batch)
	if err == nil {
		_, err = w.conn.Write(w.out)
	}
	return err
}

func (w *framedWire) receive(r *api.Receipt) (err error) {
	w.in, err = api.ReadFramed(w.conn, w.in)
	if err != nil {
		return err
	}
	return r.UnmarshalVT(w.in)
}

func (w *framedWire) node() *x509.Certificate { return w.conn.ConnectionState().PeerCertificates[0] }

type grpcWire struct{ stream grpc.ClientStream }

func openGRPC(ctx context.Context, conn net.Conn, credential *Credential) (wire, error) {
	channel, err := newChannel(credential, func(context.Context, string) (net.Conn, error) { return conn, nil },
		grpc.WithReadBufferSize(0), // TLS has one already
		grpc.WithWriteBufferSize(4<<10),
		grpc.WithStaticStreamWindowSize(64<<10)) // a static window needs no pings
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { channel.Close() })
	stream, err := api.NewStationClient(channel).Offer(ctx)
	return grpcWire{stream}, err
}

func (w grpcWire) send(batch encoded) error { return w.stream.SendMsg(batch) }

func (w grpcWire) receive(r *api.Receipt) error { return w.stream.RecvMsg(r) }

func (w grpcWire) node() *x509.Certificate {
	node, _ := peer.FromContext(w.stream.Context())
	return certificateOf(node.AuthInfo)
}
