package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/provision"
)

type vouchCmd struct {
	connection
	Nodes []uint32 `arg:"" optional:"" help:"The nodes whose disks were not restored, replaced or damaged since they were last ready. The default is all that answer."`
	Yes   bool     `help:"Go ahead. Without it, the waiting groups are only listed."`
}

func (c *vouchCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		waiting, err := provision.StuckGroups(ctx, admin)
		if err != nil {
			return err
		}
		if len(waiting) == 0 {
			fmt.Println("No group is waiting, so there is nothing to vouch for.")
			return nil
		}
		if len(c.Nodes) == 0 {
			c.Nodes, err = answering(ctx, admin)
			if err != nil {
				return err
			}
		}
		if !c.Yes {
			printWaiting(waiting)
			return fmt.Errorf("nothing was done. If no disk of nodes %v was restored, replaced or damaged since its node was last ready, "+
				"add --yes, and they go on with nothing lost. If one was, that may lose acknowledged reports and repeat readings", c.Nodes)
		}
		if err := admin.Vouch(ctx, c.Nodes...); err != nil {
			return err
		}
		fmt.Printf("Vouched for nodes %v.\n", c.Nodes)
		return awaitLeaders(ctx, admin, len(waiting))
	})
}

func answering(ctx context.Context, admin *client.Client) (nodes []uint32, err error) {
	status, err := admin.GetStatus(ctx, &api.StatusRequest{})
	for _, n := range status.GetNodes() {
		if n.Error == "" {
			nodes = append(nodes, n.Id)
		}
	}
	return nodes, err
}

// awaitLeaders fails if groups still wait after the time of several elections.
func awaitLeaders(ctx context.Context, admin *client.Client, waited int) error {
	for end := time.Now().Add(10 * time.Second); ; {
		waiting, err := provision.StuckGroups(ctx, admin)
		switch {
		case err != nil:
			return err
		case len(waiting) == 0:
			fmt.Printf("All %d groups have a leader again.\n", waited)
			return nil
		case time.Now().After(end):
			printWaiting(waiting)
			return errors.New("these groups still wait: too few of their replicas are up, vouched for and whole. `reweave status` says what is left to do")
		}
	}
}

func printWaiting(waiting map[uint32]string) {
	for _, group := range slices.Sorted(maps.Keys(waiting)) {
		fmt.Printf("group %d: %s\n", group, waiting[group])
	}
}
