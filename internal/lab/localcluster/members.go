package localcluster

import (
	"cmp"
	"log/slog"
	"os"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/store/vfs"
)

// followTopology brings the record up to date with what commands such as `cluster replace` have
// done since it was written. A removed node would never be ready, and the others may need a new one.
func (c *Cluster) followTopology() error {
	newest := new(api.Topology)
	for _, m := range c.record.Nodes {
		config := layout.Config{Dir: cmp.Or(m.Data, c.Dir.NodeData(m.ID)), Node: m.ID, Cluster: c.Admin.ClusterID(), FS: vfs.System, Logger: slog.Default()}
		// A node says for itself what is wrong with its file.
		if top, err := layout.Stored(config); err == nil && topology.Compare(top, newest) > 0 {
			newest = top
		}
	}
	isRemoved := func(id uint32) bool { return topology.Find(newest, id).GetState() == api.NodeState_NODE_STATE_REMOVED }
	for _, n := range newest.Nodes {
		_, elsewhere := os.Stat(c.Dir.NodeCredential(n.Id))
		if elsewhere != nil || isRemoved(n.Id) || slices.ContainsFunc(c.record.Nodes, func(m member) bool { return m.ID == n.Id }) {
			continue
		}
		m := member{n.Id, NodeSpec{Address: n.Address, Zone: n.Zone}}
		if err := m.chooseAddresses(); err != nil {
			return err
		}
		c.record.Nodes = append(c.record.Nodes, m)
	}
	c.record.Nodes = slices.DeleteFunc(c.record.Nodes, func(m member) bool { return isRemoved(m.ID) })
	return c.saveRecord()
}
