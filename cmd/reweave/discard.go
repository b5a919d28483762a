package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/ops/health"
)

type discardCmd struct {
	connection
	Nodes []uint32 `arg:"" name:"node" help:"The nodes whose data to delete, as status or 'meters erase' names them."`
	Yes   bool     `help:"Go ahead. Without it, the data is only listed."`
}

func (c *discardCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		cluster, err := health.Ask(ctx, admin, &api.StatusRequest{})
		if err != nil {
			return err
		}
		var holders []uint32
		for _, id := range c.Nodes {
			i := slices.IndexFunc(cluster.Nodes, func(n *api.NodeStatus) bool { return n.Id == id && n.Error == "" })
			if i < 0 {
				return fmt.Errorf("nothing was deleted, since no node %d answers", id)
			}
			alerts := setAsideOn(cluster.Nodes[i])
			if alerts == nil {
				fmt.Printf("Node %d has set nothing aside.\n", id)
				continue
			}
			holders = append(holders, id)
			for _, alert := range alerts {
				fmt.Printf("Node %d: %s\n", id, alert)
			}
		}
		if holders != nil && !c.Yes {
			return errors.New("nothing was deleted. That data may be the only copy of lost readings. To delete it for good, add --yes")
		}
		for _, id := range holders {
			if err := admin.DiscardSetAside(ctx, id); err != nil {
				return err
			}
			fmt.Printf("Node %d has deleted what it had set aside.\n", id)
		}
		return nil
	})
}

// setAsideOn returns a node's alerts about data that no erasure reaches.
func setAsideOn(node *api.NodeStatus) (alerts []string) {
	for _, alert := range node.Alerts {
		if hosted.EscapesErasure(alert) {
			alerts = append(alerts, alert)
		}
	}
	return alerts
}
