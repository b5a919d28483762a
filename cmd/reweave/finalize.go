package main

import (
	"context"
	"errors"
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
)

type finalizeCmd struct {
	connection
	Yes bool `help:"Go ahead. Without it, the command only checks the nodes and says what would change."`
}

func (c *finalizeCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		cluster, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		if level := cluster.Topology.GetLevel(); level >= levels.Newest {
			fmt.Printf("The cluster has already taken up the formats of level %d.\n", level)
			return nil
		}
		// The node that takes the call checks this too, but there is no call without --yes.
		if err := topology.CheckRaise(cluster, levels.Newest); err != nil {
			return err
		}
		if !c.Yes {
			fmt.Println("Every node is upgraded. Making that final ends these:")
			for _, waiting := range levels.Level(cluster.Topology.GetLevel()).Lacks() {
				fmt.Println("  " + waiting)
			}
			return errors.New("nothing was done. No node can go back to the earlier release afterwards, and this cannot be undone. To go ahead, add --yes")
		}
		_, err = admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Finalize{Finalize: levels.Newest}})
		if err == nil {
			fmt.Printf("The upgrade is final: the cluster has taken up the formats of level %d.\n", levels.Newest)
		}
		return err
	})
}
