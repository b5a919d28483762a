package node

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/admin"
	"fernmoor.example/reweave/internal/node/feedserver"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/replica"
)

// Register adds the node's gRPC services to a server, which must check who calls.
func (n *Node) Register(server grpc.ServiceRegistrar) {
	api.RegisterStationServer(server, stationService{intake: n.intake, topology: n.Topology})
	api.RegisterFeedServer(server, n.feeds)
	api.RegisterAdminServer(server, admin.Service{Node: n.admin})
	peerpb.RegisterPeerServer(server, admin.PeerService{Node: n.admin})
	backuppb.RegisterSchedulerServer(server, admin.SchedulerService{Node: n.admin})
}

// Backup returns the service that gives out whole shards, keys and all.
func (n *Node) Backup() backuppb.BackupServer { return admin.BackupService{Node: n.admin} }

// ServePeer serves a connection that another node's Network has dialled, until it ends.
func (n *Node) ServePeer(from uint32, protocol string, conn net.Conn) error {
	if protocol != SnapshotProtocol {
		return n.mesh.Serve(from, conn)
	}
	n.replicas.Host().ServeStream(replica.NodeID(from), conn)
	return nil
}

// Intake serves the stations that do not speak gRPC.
func (n *Node) Intake() *intake.Intake { return n.intake }

// Router carries the commands of clients to their groups.
func (n *Node) Router() *routing.Router { return n.router }

// Mustered is closed once a station's handshake is worth its cost.
func (n *Node) Mustered() <-chan struct{} { return n.watcher.Mustered() }

// DiskIsSlow reports whether writes that can wait should leave the disk to the log.
func (n *Node) DiskIsSlow() bool {
	host := n.replicas.Host()
	return host.Gate().Slow() || host.Health().FsyncLatency >= timing.DiskSlow
}

// Metrics returns the node's instruments.
func (n *Node) Metrics() *metrics.Node { return n.metrics }

// ClusterStatus asks every node for its status, with detail.
func (n *Node) ClusterStatus(ctx context.Context) *api.ClusterStatus {
	status, _ := admin.Service{Node: n.admin}.GetStatus(ctx, &api.StatusRequest{Detail: true}) // it cannot fail
	return status
}

// KeepDays keeps the accounts of past days until ctx ends.
func (n *Node) KeepDays(ctx context.Context) { n.admin.KeepDays(ctx) }

// Serving reports whether clients may use this node.
func (n *Node) Serving() bool { return n.watcher.Assessment().Serving }

// Ready reports whether another node may be stopped.
func (n *Node) Ready() bool { return n.watcher.Assessment().Ready }

// Topology returns the newest that the node has heard of.
func (n *Node) Topology() *api.Topology { return n.layout.Get() }

// Meet takes the histories of a peer that has refused this node for being in another. If the node was given up, Run ends.
func (n *Node) Meet(histories []*api.History) { n.layout.Meet(histories) }

type stationService struct {
	api.UnimplementedStationServer
	intake   *intake.Intake
	topology func() *api.Topology
}

func (s stationService) Offer(stream api.Station_OfferServer) error {
	from, err := intake.CallSource(s.topology(), stream)
	if err != nil {
		return err
	}
	return s.intake.ServeGRPC(from, stream)
}

// transport is the replica layer's way to its peers.
type transport struct {
	mesh    *mesh.Mesh
	network Network
	feeds   *feedserver.Server
}

func (t transport) Queue(to replica.NodeID, msg []byte) {
	t.mesh.Queue(uint32(to), mesh.Replica, msg)
}

func (t transport) Enclose(to replica.NodeID, msg []byte) {
	t.mesh.Enclose(uint32(to), mesh.Replica, msg)
}

func (t transport) QueueBacklog(to replica.NodeID, msg []byte) {
	t.mesh.QueueBacklog(uint32(to), mesh.Replica, msg)
}

// Flush ends a round of the groups' turns, so their consumers are served too.
func (t transport) Flush() {
	t.mesh.Flush()
	t.feeds.Beat()
}

func (t transport) Dial(ctx context.Context, to replica.NodeID) (net.Conn, error) {
	return t.network.Dial(ctx, uint32(to), SnapshotProtocol)
}
