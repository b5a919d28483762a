package topology

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Active returns the nodes that may be given groups.
func Active(t *api.Topology) (nodes []*api.Node) {
	for _, n := range t.Nodes {
		if n.State == active {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// RestoreOf returns the restore that a cluster comes from, or 0.
func RestoreOf(t *api.Topology) int64 { return pki.RestoreIn(t.GetRevoked()) }

// RestoreName is the same in all of a cluster's topologies. Unlike RestoreOf, it differs between two restores that began in one second.
func RestoreName(t *api.Topology) string {
	return fmt.Sprintf("%d.%x", RestoreOf(t), t.GetRestoreSalt())
}

// Restored returns the first topology of a cluster that takes a lost one's place,
// on nodes with these addresses and zones.
//
// The lost nodes are removed, so that one which turns up again is refused. The new ids
// start at the next hundred and the version at the time, since the lost cluster may
// have changed after its backup, and clients remember that.
// The time also names this restore, and bars the nodes that the backup does not list: those
// that were added after it, and those of earlier restores, which may have the new ones' ids.
func Restored(lost *api.Topology, places []*api.Node, nowUnix int64) (*api.Topology, error) {
	const idStep = 100
	var highest uint32
	var gone, nodes []*api.Node
	for _, n := range lost.Nodes {
		highest = max(highest, n.Id)
		gone = append(gone, &api.Node{Id: n.Id, Address: n.Address, Zone: n.Zone, State: removed})
	}
	for i, n := range places {
		nodes = append(nodes, &api.Node{Id: (highest/idStep+1)*idStep + 1 + uint32(i), Address: n.Address, Zone: n.Zone})
	}
	size := NodesNeeded(lost)
	if len(nodes) < size { // service matters more, and the cluster can grow again as it runs
		size = Replicas
	}
	t, err := GenesisOfSize(size, nodes, MetadataGroup(lost), int(lost.ReadingBytes))
	if err != nil {
		return nil, err
	}
	if lost.MetadataGroup != 0 { // a split that was under way goes on
		t.MetadataGroup, t.Shards = lost.MetadataGroup, proto.CloneOf(lost).Shards
		for _, p := range t.Shards {
			if p.State != pending { // those follow their parents
				p.Nodes = nil
			}
		}
		setSize(t, size)
		place(t)
	}
	t.Version, t.Nodes = Overruling(lost.Version+1, time.Unix(nowUnix, 0)), append(gone, t.Nodes...)
	t.Revoked = append(slices.Clip(lost.Revoked), pki.BarEarlierNodes(max(nowUnix, RestoreOf(lost)+1)))
	t.RetiredReadingBytes = lost.RetiredReadingBytes
	t.OtherReadingBytes, t.NewestEra, t.Histories = lost.OtherReadingBytes, lost.NewestEra, lost.Histories
	t.Recoveries = slices.Collect(Recoveries(lost))
	t.Level = lost.Level // only the operator makes an upgrade final
	return t, nil
}
