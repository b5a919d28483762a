package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// view is the cluster as the node at an address sees it. A node that is cut off sees only itself.
type view struct {
	address string
	status  *api.ClusterStatus
}

func (v view) reached() (ids []uint32) {
	for _, n := range v.status.Nodes {
		if n.Error == "" {
			ids = append(ids, n.Id)
		}
	}
	return ids
}

// views asks every member, whatever --server says, since that may name one side of a cut. It fails only if none answers.
func (c *connection) views(ctx context.Context) ([]view, error) {
	var top *api.Topology
	err := c.with(func(admin *client.Client) (err error) {
		top, err = admin.Topology(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return gatherViews(c.Server, top, func(address string) (view, error) { return c.viewFrom(ctx, address) })
}

// gatherViews asks the named addresses and a topology's members, and then those that a newer topology adds.
func gatherViews(named []string, top *api.Topology, ask func(address string) (view, error)) (views []view, _ error) {
	for asked := map[string]bool{}; ; top = newestTopology(views) {
		var addresses []string
		for _, address := range slices.Concat(named, topology.Addresses(top)) {
			if !asked[address] {
				asked[address], addresses = true, append(addresses, address)
			}
		}
		if addresses == nil {
			return views, nil
		}
		more, failures := make([]view, len(addresses)), make([]error, len(addresses))
		var asking sync.WaitGroup
		for i, address := range addresses {
			asking.Go(func() { more[i], failures[i] = ask(address) })
		}
		asking.Wait()
		views = append(views, slices.DeleteFunc(more, func(v view) bool { return v.status == nil })...)
		if len(views) == 0 {
			return nil, errors.Join(failures...)
		}
	}
}

func newestTopology(views []view) *api.Topology {
	return slices.MaxFunc(views, func(a, b view) int {
		return topology.Compare(a.status.Topology, b.status.Topology)
	}).status.Topology
}

// statusAbout is for provision.Operator.
func (c *connection) statusAbout(ctx context.Context, id uint32) (*api.ClusterStatus, error) {
	views, err := c.views(ctx)
	if err != nil {
		return nil, err
	}
	return bestWitness(views, id), nil
}

// bestWitness returns the widest view that reaches a node, or else the widest of all. Its own topology may be stale, so it gets the newest.
func bestWitness(views []view, id uint32) *api.ClusterStatus {
	witnesses := slices.DeleteFunc(slices.Clone(views), func(v view) bool { return !topology.Runs(v.status, id) })
	if len(witnesses) == 0 {
		witnesses = views
	}
	best := slices.MaxFunc(witnesses, func(a, b view) int { return len(a.reached()) - len(b.reached()) }).status
	best.Topology = newestTopology(views)
	return best
}

func (c *connection) viewFrom(ctx context.Context, address string) (view, error) {
	one := *c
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
	return view{address, status}, nil
}

// reachingAll returns the addresses of the nodes that reach every running node. Any other may
// take a group that serves for one that waits, or miss its best log. Nodes that have just started get time to meet.
func reachingAll(ctx context.Context, ask func(context.Context) ([]view, error)) (addresses []string, _ error) {
	for giveUp := time.Now().Add(commandPatience); ; time.Sleep(500 * time.Millisecond) {
		views, err := ask(ctx)
		running := map[uint32]bool{}
		for _, v := range views {
			for _, id := range v.reached() {
				running[id] = true
			}
		}
		var sides []string
		for _, v := range views {
			if len(v.reached()) == len(running) {
				addresses = append(addresses, v.address)
			}
			sides = append(sides, fmt.Sprint(v.reached()))
		}
		cut := cutLink(views, running)
		switch {
		case addresses != nil && cut == "":
			return addresses, nil
		case ctx.Err() == nil && time.Now().Before(giveUp):
		case err != nil:
			return nil, err
		case addresses != nil:
			return nil, fmt.Errorf("nothing was done, since %s, which runs and may have the better log. Mend the network, or stop the node that you give up", cut)
		default:
			slices.Sort(sides)
			return nil, fmt.Errorf("nothing was done, since the running nodes are cut into the sides %s, and one side's loss may overrule what another has stored. "+
				"Mend the network, or stop the nodes that you give up", strings.Join(slices.Compact(sides), " and "))
		}
	}
}

// cutLink describes a link between running nodes that is cut, if there is one. A status
// gets round such a link by way of a third node, but survivors compare their logs only directly.
func cutLink(views []view, running map[uint32]bool) string {
	for _, v := range views {
		for _, n := range v.status.Nodes {
			if i := slices.IndexFunc(n.Unheard, func(id uint32) bool { return running[id] }); i >= 0 {
				return fmt.Sprintf("node %d does not hear node %d", n.Id, n.Unheard[i])
			}
		}
	}
	return ""
}
