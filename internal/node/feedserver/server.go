// Package feedserver serves the feed API from one node's replicas: readers,
// registered consumers and subscriptions.
package feedserver

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// Config connects a Server to its node.
type Config struct {
	// Process defaults to the real one.
	Process  loop.Process
	Node     uint32
	Shards   func() fanout.Shards
	Topology func() *api.Topology
	// Cores is how many the node has.
	Cores int
	// Spare, if set, paces the streams that are far behind.
	Spare *sparetime.Budget
	// HangUp closes the connection that a call came on. By default it does nothing.
	HangUp func(call context.Context)
	// Replica returns this node's replica of a shard if it is fit to answer,
	// and otherwise a gRPC status.
	Replica func(shard uint32) (*Replica, error)
	// TypesOf looks sessions up in whichever shards have them now.
	TypesOf func(context.Context, []record.Origin) ([]string, error)
	// LabelsOf looks meters up at their homes. It may return nil if none has any.
	LabelsOf func(context.Context, []uint64) ([]cold.Label, error)
	// NewTicket reads the clock of each node that answers.
	NewTicket func(context.Context) *commandpb.Ticket
	// ForwardingChanged, if set, is called when a forwarder has changed what Server.Forwarding returns.
	ForwardingChanged func()
	// CheckShard returns a gRPC status unless this node knows of a shard. By default it checks nothing.
	CheckShard func(ctx context.Context, shard uint32) error
}

// Replica is one stream's hold on a shard's feeds.
type Replica struct {
	Readings, Verdicts feed.Numbered
	// InTouch reports whether it hears a leader, and is nearly caught up.
	InTouch func() bool
	// Replaced reports whether the feeds have been emptied or dropped since, or their readers sent elsewhere.
	Replaced func() bool
	// Incomplete, if set, reports whether it lacks its oldest unconfirmed readings.
	Incomplete func() bool
	// Erased, if set, returns the records that must be withheld, of those that have been read. Format is of the cluster's own reading length.
	Erased func() *erased.List
	Format *frame.Format
	// Children, if set, returns nil until the shard is sealed and its feeds have all their records.
	Children func() []uint32
	// Visit has read called with the shard's state, unless it returns false.
	Visit func(read func(*shard.State)) bool
	// KeptFrom, if set, is as in api.ReadingBatch.
	KeptFrom func(verdicts bool) (unixMs int64)
	// Carry, if set, takes a rider until stop is called.
	Carry func(*Rider) (stop func())
}

// Server implements api.FeedServer.
type Server struct {
	api.UnimplementedFeedServer
	cfg Config

	beats            [64]beat
	applied          atomic.Uint64 // a bit for each of those
	catchingUp       loop.Lock
	heartbeats       heartbeats
	chases           chases
	sending, windows budget
	earlier          earlierReaders
	followers        followerQuota
	filters          sharedSets
	attendance       attendance
}

// New returns a server, whose streams move only on its beats.
func New(cfg Config) *Server {
	cfg.Process = cmp.Or(cfg.Process, loop.System)
	if cfg.HangUp == nil {
		cfg.HangUp = func(context.Context) {}
	}
	if cfg.CheckShard == nil {
		cfg.CheckShard = func(context.Context, uint32) error { return nil }
	}
	s := &Server{cfg: cfg, catchingUp: loop.NewLock(max(1, cfg.Cores)), sending: budget{limit: sendingBytes}, windows: budget{limit: windowBytes}}
	s.earlier.seen = map[string]earlierReader{}
	s.followers.byCaller, s.filters.sets = map[pki.Identity]int{}, map[setName]*sharedSet{}
	s.attendance.byName = map[string][]*attendee{}
	return s
}

func (s *Server) now() time.Duration { return s.cfg.Process.Now() }

// GetTopology implements api.FeedServer.
func (s *Server) GetTopology(ctx context.Context, _ *api.GetTopologyRequest) (*api.Topology, error) {
	top := s.cfg.Topology()
	if id, _, _ := pki.Caller(ctx); id.Role != pki.Consumer {
		return top, nil
	}
	var histories []*api.History
	for _, h := range top.Histories {
		histories = append(histories, &api.History{Name: h.Name, Era: h.Era})
	}
	return &api.Topology{
		Version: top.Version, ReadingBytes: top.ReadingBytes, OtherReadingBytes: top.OtherReadingBytes, Nodes: top.Nodes, Shards: top.Shards,
		Metadata: top.Metadata, MetadataGroup: top.MetadataGroup, Revoked: topology.NodeRevocations(top), Histories: histories, Level: top.Level,
		Recoveries: topology.RecallsFor(top, func(name string) bool { return checkName(ctx, name) == nil }),
	}, nil
}

func (s *Server) checkShardCount(named int) error {
	if named > s.cfg.Shards().Map.Len() {
		return status.Errorf(codes.InvalidArgument, "the request names %d shards, and the cluster has %d", named, s.cfg.Shards().Map.Len())
	}
	return nil
}
