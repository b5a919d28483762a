package peers

import (
	"context"
	"path"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// direct is a connection to a service in this process, which has no streams.
type direct struct {
	grpc.ClientConnInterface
	server peerpb.PeerServer
}

func (d direct) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	methods := peerpb.Peer_ServiceDesc.Methods
	at := slices.IndexFunc(methods, func(m grpc.MethodDesc) bool { return m.MethodName == path.Base(method) })
	result, err := methods[at].Handler(d.server, ctx, func(into any) error {
		proto.Merge(into.(proto.Message), request.(proto.Message))
		return nil
	}, nil)
	if err == nil {
		proto.Merge(reply.(proto.Message), result.(proto.Message))
	}
	return err
}
