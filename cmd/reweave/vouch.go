package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/provision"
)

type vouchCmd struct {
	connection
	Nodes []uint32 `arg:"" optional:"" help:"The nodes whose disks were not restored, replaced or damaged since they were last ready. The default is those that can end the wait."`
	Yes   bool     `help:"Go ahead. Without it, the waiting groups are only listed."`
}

var errStillWaiting = errors.New("these groups still wait: too few of their replicas are up, vouched for and whole. `reweave status` says what is left to do")

func (c *vouchCmd) Run(ctx context.Context) error {
	best, err := c.bestPlaced(ctx)
	if err != nil {
		return err
	}
	c.Server = []string{best}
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
			status, err := admin.GetStatus(ctx, &api.StatusRequest{})
			if err != nil {
				return err
			}
			c.Nodes = health.VouchFor(status).Nodes
		}
		switch {
		case len(c.Nodes) == 0:
			printWaiting(waiting)
			return errStillWaiting
		case !c.Yes:
			printWaiting(waiting)
			return fmt.Errorf("nothing was done. If no disk of nodes %v was restored, replaced or damaged since its node was last ready, "+
				"add --yes and name them, as in `%s`, and they go on with nothing lost. If one was, that may lose acknowledged reports and repeat readings",
				c.Nodes, health.Vouch{Nodes: c.Nodes}.Command())
		}
		if err := admin.Vouch(ctx, c.Nodes...); err != nil {
			return err
		}
		fmt.Printf("Vouched for nodes %v.\n", c.Nodes)
		return awaitLeaders(ctx, admin, len(waiting))
	})
}

// view is the cluster as the node at an address sees it.
type view struct {
	address string
	// named counts the nodes on the command line that it reaches, and reached all.
	named, serving, reached int
}

// bestPlaced asks every node, and returns the address of the one on whose side of
// any partition the most groups can serve. A node that is cut off sees only itself.
func (c *vouchCmd) bestPlaced(ctx context.Context) (string, error) {
	addresses := c.Server
	err := c.with(func(admin *client.Client) error {
		top, err := admin.Topology(ctx)
		for _, n := range top.GetNodes() {
			if len(c.Server) == 0 && n.State != api.NodeState_NODE_STATE_REMOVED {
				addresses = append(addresses, n.Address)
			}
		}
		return err
	})
	if err != nil {
		return "", err
	}
	views, failures := make([]view, len(addresses)), make([]error, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { views[i], failures[i] = c.viewFrom(ctx, address) })
	}
	asking.Wait()
	if !slices.Contains(failures, nil) {
		return "", errors.Join(failures...)
	}
	return slices.MaxFunc(views, func(a, b view) int {
		return cmp.Or(a.named-b.named, a.serving-b.serving, a.reached-b.reached)
	}).address, nil
}

func (c *vouchCmd) viewFrom(ctx context.Context, address string) (view, error) {
	one := c.connection
	one.Server = []string{address}
	admin, err := one.clientWith(time.Second) // some nodes are down, or nothing would wait
	if err != nil {
		return view{}, err
	}
	defer admin.Close()
	status, err := admin.GetStatus(ctx, &api.StatusRequest{})
	if err != nil {
		return view{}, err
	}
	v := view{address: address, serving: health.VouchFor(status).Serving}
	for _, n := range status.Nodes {
		if n.Error == "" {
			v.reached++
			if slices.Contains(c.Nodes, n.Id) {
				v.named++
			}
		}
	}
	return v, nil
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
			return errStillWaiting
		}
	}
}

func printWaiting(waiting map[uint32]string) {
	for _, group := range slices.Sorted(maps.Keys(waiting)) {
		fmt.Printf("group %d: %s\n", group, waiting[group])
	}
}
