package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/pki"
)

const (
	// callerID is the node that a backup calls as. Meters' keys go only to nodes.
	callerID = math.MaxUint32
	// leaderPatience outlasts a failover.
	leaderPatience = 30 * time.Second
)

// ErrSplit ends a backup whose topology lacks some shard's children. One with a newer topology may succeed.
var ErrSplit = errors.New("a shard was split meanwhile")

// ErrRaised ends a backup whose shards may be of a later level of formats than its topology says.
var ErrRaised = errors.New("the upgrade was made final meanwhile")

// Take writes a backup of a running cluster. Each shard is copied from its leader, at a moment of its own.
// It tells holed of each shard that lacks some records, because they are damaged on every replica.
func Take(ctx context.Context, file io.Writer, key age.Recipient, authority *pki.Authority, top *api.Topology, holed func(shard uint32)) error {
	nodes, err := connect(authority, top)
	defer func() {
		for _, conn := range nodes {
			_ = conn.Close()
		}
	}()
	if err != nil {
		return err
	}
	head := &control.BackupHead{TakenUnix: time.Now().Unix(), Topology: top, HasDays: topology.Has(top, levels.BackedUpDays)}
	head.Authority, err = authority.MarshalText()
	if err != nil {
		return err
	}
	if head.Roster, err = rosterOf(ctx, nodes); err != nil {
		return err
	}
	w, err := newWriter(file, key)
	if err != nil {
		return err
	}
	if err := w.write(head); err != nil {
		return err
	}
	shards := shardmap.Of(top)
	for _, number := range shards.All() {
		// During a move, or if its usual leader is down, any node may lead it.
		order := append([]uint32{top.Shards[number].Nodes[0]}, slices.Sorted(maps.Keys(nodes))...)
		if err := copyShard(ctx, w, nodes, order, &control.ExportRequest{Shard: uint32(number), Sealed: shards.Sealed(number)}, holed); status.Code(err) == codes.Aborted {
			return ErrSplit
		} else if err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
	}
	if head.HasDays {
		if err := copyDays(ctx, w, nodes); err != nil {
			return err
		}
	}
	if raisedAbove(ctx, nodes, top.Level) {
		return ErrRaised
	}
	return w.close()
}

// raisedAbove asks every node, since a shard takes up a level only after its leader's node has.
func raisedAbove(ctx context.Context, nodes map[uint32]*grpc.ClientConn, level uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var raised atomic.Bool
	var asking sync.WaitGroup
	for _, conn := range nodes {
		asking.Go(func() {
			if now, _ := control.NewPeerClient(conn).GetTopology(ctx, &api.GetTopologyRequest{}); now.GetLevel() > level {
				raised.Store(true)
			}
		})
	}
	asking.Wait()
	return raised.Load()
}

// connect makes a credential that lasts a day, and never leaves this process.
func connect(authority *pki.Authority, top *api.Topology) (map[uint32]*grpc.ClientConn, error) {
	credential, err := authority.ForRestore(topology.RestoreOf(top)).Issue(pki.NodeIdentity(callerID), nil, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	nodes := map[uint32]*grpc.ClientConn{}
	for _, n := range top.Nodes {
		if n.State == api.NodeState_NODE_STATE_REMOVED {
			continue
		}
		config := credential.PeerTLS(n.Id)
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if pki.Revoked(topology.Barred(top), state.PeerCertificates[0]) {
				return pki.ErrBarred
			}
			return nil
		}
		conn, err := grpc.NewClient("passthrough:///"+n.Address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 3 * time.Second}),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second}), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{})))
		if err != nil {
			return nodes, err
		}
		nodes[n.Id] = conn
	}
	return nodes, nil
}

func copyShard(ctx context.Context, w *writer, nodes map[uint32]*grpc.ClientConn, order []uint32, request *control.ExportRequest, holed func(uint32)) error {
	for giveUp := time.Now().Add(leaderPatience); ; time.Sleep(200 * time.Millisecond) {
		var refusals error
		for _, id := range order {
			began, err := export(ctx, w, control.NewBackupClient(nodes[id]), request, holed)
			switch code := status.Code(err); {
			case began || code != codes.Unavailable:
				return err
			}
			refusals = errors.Join(refusals, errors.New(status.Convert(err).Message()))
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("no leader answers:\n%w", refusals)
		}
	}
}

// export reports whether it wrote anything.
func export(ctx context.Context, w *writer, node control.BackupClient, request *control.ExportRequest, holed func(uint32)) (began bool, err error) {
	stream, err := node.Export(ctx, request)
	if err != nil {
		return false, err
	}
	for ; ; began = true {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			if stream.Trailer().Get(control.ExportHasHoles) != nil {
				holed(request.Shard)
			}
			return true, w.write(&control.Chunk{})
		} else if err != nil {
			return began, err
		}
		if err := w.write(chunk); err != nil {
			return true, err
		}
	}
}
