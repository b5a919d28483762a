package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Settings are what an operator chooses. docs/operations.md describes them.
type Settings struct {
	Dir            string
	StationRate    int
	Retention      time.Duration
	RetentionBytes uint64 // 0 for a share of the disk
	KeptBytes      uint64 // the same
	DeadAfter      time.Duration
	KeepVote       time.Duration // 0 for as long as marks last
	Pulse          time.Duration
	FleetKey       *frame.FleetKey // or nil
	// Exit ends the process at once, when a shard cannot read an entry. An orderly stop could save or serve a half-applied one. If it is nil, the node panics.
	Exit func(why error)
}

// Config is a node's settings, and all that it has of the world.
type Config struct {
	Settings
	ID uint32
	// Cluster tells its data directory from another cluster's.
	Cluster []byte
	Cores   int
	// CPUTime returns all the processor time that the node has had. If it is nil, the node counts as having all its cores.
	CPUTime func() time.Duration
	// Supply returns what its processors have offered it lately, or just now if it is pressed. If it is nil, the node never finds itself short of CPU.
	Supply func(pressed bool) fitness.Supply
	// Memory is the bytes that its machine or container has, or 0 if that is unknown.
	Memory uint64
	// MemoryUsed, if set, returns the bytes of that which are in use, without garbage.
	MemoryUsed func() uint64
	// HangUp, if set, closes the connection that a call came on.
	HangUp func(call context.Context)
	// StorageKeys returns those that encrypt meters' keys on disk, the current one first. They may change while it runs.
	StorageKeys func() []seal.Key
	// Marks may be nil.
	Marks replica.Pledges

	// These are 0, but in a simulation, which makes them small.
	FeedSegmentBlocks uint64
	RecentBytes       int
	WaitingBytes      int // for space.WaitingRoom
	Sweeping          leader.Sweeping
	Limits            view.Limits
	LogSizedFor       int64 // a disk of so many bytes
	// WithoutModels spares a simulation the fitting of models to readings that are random.
	WithoutModels bool
	// Inspect is nil, but in a simulation, which checks the replicas after each entry.
	Inspect func(hosted.Inspection)

	FS      vfs.FS
	Process loop.Process
	Network Network
	Logger  *slog.Logger
}

// SnapshotProtocol is the ALPN name of a stream that carries one snapshot.
const SnapshotProtocol = "reweave-snapshot/1"

// Network is a node's way to the others. It decides whom to trust.
type Network interface {
	// Dial opens a connection, which the peer passes to ServePeer.
	Dial(ctx context.Context, peer uint32, protocol string) (net.Conn, error)
	// Peer returns a peer's control service. epoch changes when the mesh has had to connect again.
	Peer(peer, epoch uint32) (peerpb.PeerClient, error)
	// AskTopology returns the newest that some node gives, or an empty one.
	AskTopology(ctx context.Context) *api.Topology
	// TopologyChanged says that other credentials may be barred now.
	TopologyChanged()
	// Describe adds what there is to say of credentials, and of the node's earlier runs, to its status.
	Describe(*api.StatusRequest, *api.NodeStatus)
}
