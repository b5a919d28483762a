package intake

import (
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard/record"
)

// Source is whose reports a stream carries.
type Source struct {
	Station uint64
	Agent   record.Agent
}

// FramedSource reads a shared agent's choice of gateway, which comes before all messages.
func FramedSource(top *api.Topology, id pki.Identity, cert *x509.Certificate, conn net.Conn, deadline time.Time) (Source, error) {
	return sourceOf(top, id, cert, func() (frame.EUI64, error) {
		var eui [8]byte
		_ = conn.SetReadDeadline(deadline) // a closed connection fails the read too
		defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
		_, err := io.ReadFull(conn, eui[:])
		return frame.EUI64(binary.BigEndian.Uint64(eui[:])), err
	})
}

// CallSource is FramedSource for a call of Station.Offer.
func CallSource(top *api.Topology, call grpc.ServerStream) (Source, error) {
	id, cert, err := pki.Caller(call.Context())
	if err != nil {
		return Source{}, err
	}
	return sourceOf(top, id, cert, func() (frame.EUI64, error) {
		named := append(metadata.ValueFromIncomingContext(call.Context(), api.GatewayMetadata), "")
		return frame.ParseEUI64(named[0])
	})
}

func sourceOf(top *api.Topology, id pki.Identity, cert *x509.Certificate, chosen func() (frame.EUI64, error)) (Source, error) {
	if id.Role != pki.Agent {
		return Source{Station: id.StationEUI()}, nil
	}
	gateway, err := chosen()
	if err != nil {
		return Source{}, status.Errorf(codes.InvalidArgument, "a shared agent must name the gateway of each stream: %v", err)
	}
	if !slices.Contains(pki.GatewaysOf(cert), uint64(gateway)) {
		return Source{}, status.Errorf(codes.PermissionDenied, "the credential of %s does not list gateway %v: renew it with --gateways", id, gateway)
	}
	if slices.Contains(pki.RevokedGateways(top.Revoked, cert), uint64(gateway)) {
		return Source{}, status.Errorf(codes.Unauthenticated, "gateway %v is revoked: to trust it again, renew the credential of %s with --gateways", gateway, id)
	}
	return Source{uint64(gateway), record.AgentNamed(id.Name)}, nil
}
