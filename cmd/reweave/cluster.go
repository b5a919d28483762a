package main

import (
	"context"
	"fmt"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/provision"
)

type clusterCmd struct {
	Init       clusterInitCmd     `cmd:"" help:"Make the files of a new cluster."`
	Up         clusterUpCmd       `cmd:"" help:"Run a cluster on this machine until interrupted."`
	Add        clusterAddCmd      `cmd:"" help:"Add a node, and wait until it holds its share."`
	Drain      clusterDrainCmd    `cmd:"" help:"Move all replicas off a node."`
	Remove     clusterRemoveCmd   `cmd:"" help:"Take a node out for good, draining it first if it is up."`
	Replace    clusterReplaceCmd  `cmd:"" help:"Put a new node in the place of another."`
	Replicas   clusterReplicasCmd `cmd:"" help:"Keep three or five copies of each shard from now on, under load."`
	Split      clusterSplitCmd    `cmd:"" help:"Divide shards in two, under load, so that more nodes can share them."`
	Finalize   finalizeCmd        `cmd:"" help:"Make an upgrade final. No node can go back to the earlier release afterwards."`
	Vouch      vouchCmd           `cmd:"" help:"Say that the survivors' disks were not restored, so that waiting groups go on with nothing lost."`
	AcceptLoss acceptLossCmd      `cmd:"" help:"Give up the nodes that are down, lose what only they held, and restart the groups that wait."`
	Discard    discardCmd         `cmd:"" help:"Delete what an accepted loss has set aside on some nodes, which no erasure reaches."`
	Recovered  recoveredCmd       `cmd:"" help:"Open the cluster after a restore or an accepted loss, once it has been told what it forgot."`
}

// moving holds what the commands that move replicas share.
type moving struct {
	connection
	Wait bool `default:"true" negatable:"" help:"Wait until the moves are done. They go on either way."`
}

// operate runs a change, waits for its moves, and keeps the admin's own list
// of servers up to date, so that it outlives the first nodes.
func (m *moving) operate(ctx context.Context, o provision.Operator, change func(*provision.Operator) error) error {
	return m.with(func(admin *client.Client) error {
		o.Admin, o.Progress = admin, func(moves provision.Moves) { fmt.Println(moves) }
		o.StatusAbout = m.statusAbout
		o.Warn = func(c topology.Crowding) {
			fmt.Println("Warning: after this change,", c.String()+".", topology.CrowdingRemedy)
		}
		if err := m.recorded(ctx, admin, func() error { return change(&o) }); err != nil {
			return err
		}
		t, err := admin.Topology(ctx)
		if err != nil {
			return err
		}
		credential, err := m.credential()
		if err != nil {
			return err
		}
		if err := credential.SetServers(topology.Addresses(t)); err != nil {
			fmt.Printf("The list of servers in %s is now out of date: %v\n", m.Credential, err)
		}
		if !m.Wait {
			return nil
		}
		return o.Wait(ctx)
	})
}

// admitting holds what the commands that bring in a node share.
type admitting struct {
	moving
	authorityFlag
	Zone string `help:"The new node's zone."`
}

func (a *admitting) admit(ctx context.Context, enter func(provision.Operator) (uint32, error), then func(provision.Operator) error) error {
	authority, dir, err := a.loadAuthority(&a.connection)
	if err != nil {
		return err
	}
	return a.operate(ctx, provision.Operator{Authority: authority, Dir: dir}, func(o *provision.Operator) error {
		id, err := enter(*o)
		if err != nil {
			return err
		}
		o.Newcomer = id
		a.record(ctx, o.Admin) // now, since the wait that follows may be interrupted
		fmt.Printf("Node %d is in the cluster. Unless it has run before, start it on its machine, with an empty data directory:\n  %s\n", id, serveLine(dir, id))
		return then(*o)
	})
}

func serveLine(dir provision.Dir, id uint32) string {
	return fmt.Sprintf("reweave serve --credential %s --data %s", dir.NodeCredential(id), dir.NodeData(id))
}

type clusterAddCmd struct {
	admitting
	Address string `arg:"" help:"The new node's HOST:PORT."`
}

func (c *clusterAddCmd) Run(ctx context.Context) error {
	return c.admit(ctx,
		func(o provision.Operator) (uint32, error) { return o.Add(ctx, c.Address, c.Zone) },
		func(provision.Operator) error { return nil })
}

type clusterReplaceCmd struct {
	admitting
	Node    uint32 `arg:"" help:"The id of the node that goes."`
	Address string `arg:"" optional:"" help:"The new node's HOST:PORT. The default is the old one's."`
}

func (c *clusterReplaceCmd) Run(ctx context.Context) error {
	return c.admit(ctx,
		func(o provision.Operator) (uint32, error) { return o.Replace(ctx, c.Node, c.Address, c.Zone) },
		func(o provision.Operator) error {
			if !c.Wait {
				fmt.Printf("If node %d is still up, it is only draining: finish with 'reweave cluster remove %d'.\n", c.Node, c.Node)
				return nil
			}
			return remove(ctx, o, c.Node)
		})
}

type clusterDrainCmd struct {
	moving
	Node uint32 `arg:"" help:"The node's id."`
}

func (c *clusterDrainCmd) Run(ctx context.Context) error {
	return c.operate(ctx, provision.Operator{}, func(o *provision.Operator) error { return o.Drain(ctx, c.Node) })
}

type clusterReplicasCmd struct {
	moving
	Count uint32 `arg:"" enum:"3,5" help:"3 to outlive the loss of any node, or 5 for any two."`
}

func (c *clusterReplicasCmd) Run(ctx context.Context) error {
	var o provision.Operator
	if c.Count == quorum.MaxSize {
		o.Voters = quorum.MaxSize
	}
	return c.operate(ctx, o, func(o *provision.Operator) error { return o.Resize(ctx, c.Count) })
}

type clusterRemoveCmd struct {
	moving
	Node uint32 `arg:"" help:"The node's id."`
}

func (c *clusterRemoveCmd) Run(ctx context.Context) error {
	return c.operate(ctx, provision.Operator{}, func(o *provision.Operator) error { return remove(ctx, *o, c.Node) })
}

func remove(ctx context.Context, o provision.Operator, id uint32) error {
	if err := o.Remove(ctx, id); err != nil {
		return err
	}
	fmt.Printf("Node %d is removed, and its credential is refused. Stop it and erase its data, which holds meters' keys.\n", id)
	return nil
}
