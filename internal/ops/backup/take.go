package backup

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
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

// node is what a backup asks of one. Both kinds of credential have a way to ask it.
type node interface {
	Export(context.Context, *backuppb.ExportRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[backuppb.Chunk], error)
	GetTopology(context.Context, *api.GetTopologyRequest, ...grpc.CallOption) (*api.Topology, error)
	GetStatus(context.Context, *api.StatusRequest, ...grpc.CallOption) (*api.NodeStatus, error)
	ListDays(context.Context, *peerpb.ListDaysRequest, ...grpc.CallOption) (*peerpb.DayList, error)
	GetDay(context.Context, *peerpb.DayRequest, ...grpc.CallOption) (*peerpb.Day, error)
}

// Take writes a backup of a running cluster. Each shard is copied from its leader, at a moment of its own.
// It tells copied, which may be nil, of each shard, and whether that lacks some records because they are damaged on every replica.
func Take(ctx context.Context, file io.Writer, key age.Recipient, authority *pki.Authority, top *api.Topology, copied func(shard uint32, holed bool)) error {
	conns, err := connectAsNode(authority, top)
	defer conns.close()
	if err != nil {
		return err
	}
	c := copier{nodes: map[uint32]node{}, copied: copied}
	for id, conn := range conns {
		c.nodes[id] = struct {
			backuppb.BackupClient
			peerpb.PeerClient
		}{backuppb.NewBackupClient(conn), peerpb.NewPeerClient(conn)}
	}
	head := &backuppb.BackupHead{Topology: top}
	if head.Authority, err = authority.MarshalText(); err != nil {
		return err
	}
	if c.out, err = newWriter(file, key, manual); err != nil {
		return err
	}
	return c.copyAll(ctx, head)
}

// takeScheduled is Take for the holder of a backup credential. It copies by the newest topology of the nodes that
// are known, since one that is cut off would give one that lacks revocations. That may list other nodes.
func takeScheduled(ctx context.Context, file io.Writer, credential *pki.Credential, known connections, top *api.Topology, erasures *recorded, holed func(shard uint32)) error {
	c := copier{recipient: top.Backups.Recipient, erasures: erasures, copied: func(shard uint32, hasHoles bool) {
		if hasHoles {
			holed(shard)
		}
	}}
	for _, theirs := range topologies(ctx, known.asScheduler()) {
		if topology.Compare(theirs, top) > 0 && theirs.Backups.GetRecipient() == c.recipient {
			top = theirs
		}
	}
	conns, err := connect(credential, top)
	defer conns.close()
	if err != nil {
		return err
	}
	c.nodes = conns.asScheduler()
	key, err := envelope.Recipient(c.recipient)
	if err != nil {
		return err
	}
	if c.out, err = newWriter(file, key, scheduled); err != nil {
		return err
	}
	return c.copyAll(ctx, &backuppb.BackupHead{Topology: top})
}

// copier writes one backup.
type copier struct {
	nodes  map[uint32]node
	out    *writer
	copied func(shard uint32, holed bool)
	// These two are only for a scheduled one.
	recipient string
	erasures  *recorded
}

func (c copier) copyAll(ctx context.Context, head *backuppb.BackupHead) error {
	top, began := head.Topology, time.Now()
	statuses, err := statusesOf(ctx, c.nodes)
	if err != nil {
		return err
	}
	head.TakenUnix, head.Roster, head.HasDays = earliestTime(began, statuses).Unix(), rosterOf(statuses), true
	if err := c.out.write(head); err != nil {
		return err
	}
	shards := shardmap.Of(top)
	for _, number := range shards.All() {
		// During a move, or if its usual leader is down, any node may lead it.
		order := append([]uint32{top.Shards[number].Nodes[0]}, slices.Sorted(maps.Keys(c.nodes))...)
		if err := c.copyShard(ctx, order, &backuppb.ExportRequest{Shard: uint32(number), Sealed: shards.Sealed(number), Recipient: c.recipient}); status.Code(err) == codes.Aborted {
			return ErrSplit
		} else if err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
	}
	if err := copyDays(ctx, c.out, c.nodes); err != nil {
		return err
	}
	// A shard takes up a level only after its leader's node has.
	if slices.ContainsFunc(topologies(ctx, c.nodes), func(now *api.Topology) bool { return now.Level > top.Level }) {
		return ErrRaised
	}
	return c.out.close()
}

// earliestTime dates a backup. A restored cluster asks for what was acknowledged since by the nodes' clocks, so this machine's must not put it later.
func earliestTime(own time.Time, nodes []*api.NodeStatus) time.Time {
	for _, n := range nodes {
		if theirs := time.UnixMilli(n.NowUnixMs); n.NowUnixMs != 0 && theirs.Before(own) {
			own = theirs
		}
	}
	return own
}

// askAll returns the answers that come in time, and the others' errors.
func askAll[Answer any](ctx context.Context, nodes map[uint32]node, patience time.Duration, ask func(context.Context, node) (Answer, error)) (answers []Answer, silence error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, n := range nodes {
		asking.Go(func() {
			answer, err := ask(ctx, n)
			mu.Lock()
			defer mu.Unlock()
			if silence = errors.Join(silence, err); err == nil {
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers, silence
}

func topologies(ctx context.Context, nodes map[uint32]node) []*api.Topology {
	all, _ := askAll(ctx, nodes, 3*time.Second, func(ctx context.Context, n node) (*api.Topology, error) {
		return n.GetTopology(ctx, &api.GetTopologyRequest{})
	})
	return all
}

// connections are by node.
type connections map[uint32]*grpc.ClientConn

func (all connections) close() {
	for _, conn := range all {
		_ = conn.Close()
	}
}

func (all connections) asScheduler() map[uint32]node {
	nodes := map[uint32]node{}
	for id, conn := range all {
		nodes[id] = backuppb.NewSchedulerClient(conn)
	}
	return nodes
}

// connectAsNode is how the nodes know that a caller has the authority. The credential never leaves the process.
func connectAsNode(authority *pki.Authority, top *api.Topology) (connections, error) {
	credential, err := authority.ForRestore(topology.RestoreOf(top)).Issue(pki.NodeIdentity(callerID), nil, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	return connect(credential, top)
}

// askAny tries the nodes in turn until one does what is asked. It outlasts a failover.
func (all connections) askAny(ctx context.Context, ask func(context.Context, *grpc.ClientConn) error) (err error) {
	for giveUp := time.Now().Add(leaderPatience); time.Now().Before(giveUp) && ctx.Err() == nil; loop.Sleep(ctx, loop.System, time.Second) {
		for _, conn := range all {
			asking, cancel := context.WithTimeout(ctx, 5*time.Second)
			err = ask(asking, conn)
			if cancel(); err == nil {
				return nil
			}
		}
	}
	return cmp.Or(err, ctx.Err())
}

// connect's result must be closed, also after an error.
func connect(credential *pki.Credential, top *api.Topology) (connections, error) {
	nodes, retry := connections{}, backoff.DefaultConfig
	retry.MaxDelay = 2 * time.Second // an erasure waits for a node that has returned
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
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 3 * time.Second}),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second}), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{})))
		if err != nil {
			return nodes, err
		}
		nodes[n.Id] = conn
	}
	return nodes, nil
}

func (c copier) copyShard(ctx context.Context, order []uint32, request *backuppb.ExportRequest) error {
	for giveUp := time.Now().Add(leaderPatience); ; time.Sleep(200 * time.Millisecond) {
		var refusals error
		for _, id := range order {
			began, err := c.export(ctx, c.nodes[id], request)
			if began || status.Code(err) != codes.Unavailable {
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
func (c copier) export(ctx context.Context, from node, request *backuppb.ExportRequest) (began bool, err error) {
	known, captured := &backuppb.KnownErasures{}, func() {}
	if c.erasures != nil {
		known.Names, captured = c.erasures.hold()
		defer captured()
	}
	stream, err := from.Export(ctx, request)
	if err != nil {
		return false, err
	}
	for ; ; began = true {
		chunk, err := stream.Recv()
		if captured(); errors.Is(err, io.EOF) {
			if c.copied != nil {
				c.copied(request.Shard, stream.Trailer().Get(backuppb.ExportHasHoles) != nil)
			}
			return true, c.out.write(&backuppb.Chunk{})
		} else if err != nil {
			return began, err
		}
		if !began && c.erasures != nil {
			err = c.out.write(known)
		}
		if err := errors.Join(err, c.out.write(chunk)); err != nil {
			return true, err
		}
	}
}
