package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/provision"
)

type acceptLossCmd struct {
	connection
	Groups []uint32 `arg:"" optional:"" help:"Group numbers. The default is all that wait, and none can be left out while a node is down."`
	Yes    bool     `help:"Go ahead. Without it, the waiting groups and the nodes to be given up are only listed."`
}

func (c *acceptLossCmd) Run(ctx context.Context) error {
	servers, err := reachingAll(ctx, c.views)
	if err != nil {
		return err
	}
	c.Server = servers
	return c.with(func(admin *client.Client) error {
		loss, err := c.list(ctx, admin)
		if err != nil {
			return err
		}
		defer func() {
			top, _ := admin.Topology(ctx) // status says the same
			printRecovery(top)
		}()
		switch {
		case len(loss.Groups) == 0:
			fmt.Println("No group is waiting, so there is nothing to accept.")
			if c.Yes { // an earlier run may have ended before this step
				return c.repeatRecordedOrWarn(ctx, admin)
			}
			return nil
		case !c.Yes:
			return errors.New("nothing was done. Starting the missing nodes is safe; going on without them may lose acknowledged reports and repeat readings. To accept that, add --yes. " +
				"Offsets will jump past those of the lost readings, so that consumers can keep their cursors")
		}
		return c.accept(ctx, admin, loss)
	})
}

// list prints what would be given up.
func (c *acceptLossCmd) list(ctx context.Context, admin *client.Client) (loss provision.Loss, _ error) {
	status, err := admin.GetStatus(ctx, &api.StatusRequest{}) // first, so that a survivor which fails from here on is not given up
	if err != nil {
		return loss, err
	}
	loss.Nodes = topology.Silent(status)
	waiting, err := provision.StuckGroups(ctx, admin)
	if err != nil {
		return loss, err
	}
	givesUp := len(loss.Nodes) > 0 && len(waiting) > 0
	for _, group := range c.Groups {
		if waiting[group] == "" {
			return loss, fmt.Errorf("group %d is not waiting", group)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(waiting)) {
		if len(c.Groups) == 0 || slices.Contains(c.Groups, group) {
			loss.Groups = append(loss.Groups, group)
			fmt.Printf("group %d: %s\n", group, waiting[group])
		} else if givesUp {
			return loss, fmt.Errorf("nothing was done, since group %d waits too, and the nodes %v could never return to it. Start them, or name no group", group, loss.Nodes)
		}
	}
	if givesUp {
		fmt.Printf("This gives up the nodes %v, which can then return only with empty data directories.\n", loss.Nodes)
	}
	return loss, nil
}

func (c *acceptLossCmd) accept(ctx context.Context, admin *client.Client, loss provision.Loss) error {
	forced, err := admin.GiveUp(ctx, loss.Nodes, loss.Groups...)
	if err != nil {
		return err
	}
	top, err := admin.Topology(ctx)
	if topology.Recovering(top) == nil {
		fmt.Println("Recent changes to meters may have been lost. Repeat the removals and erasures of meters that the admin log lists, and then run sync, or import your list of meters. Repeat any recent `reweave meters set` too.")
	}
	if err != nil {
		return err
	}
	if slices.Contains(forced, uint32(topology.MetadataGroup(top))) {
		fmt.Println("Recent revocations and removals may have been lost. Repeat those that were made with another credential file than this one.")
		for _, id := range loss.Nodes {
			if hint := health.NodeNeedsAdmitting(top, id); hint != "" {
				fmt.Println(hint)
			}
		}
		if err := c.repeatRecordedOrWarn(ctx, admin); err != nil {
			return err
		}
	}
	left, err := loss.RestartOnceReplaced(ctx, admin, forced)
	if err != nil {
		return err
	}
	begun := slices.DeleteFunc(slices.Clone(loss.Groups), func(group uint32) bool { return slices.Contains(left, group) })
	slow, err := provision.AwaitRestart(begun, func() (*api.ClusterStatus, error) { return admin.GetStatus(ctx, &api.StatusRequest{}) })
	if err != nil {
		return err
	}
	fmt.Printf("Restarted %d of %d groups.\n", len(begun)-len(slow), len(loss.Groups))
	if len(slow) > 0 {
		fmt.Printf("The groups %v have no leader yet, and may be fetching entries from another survivor. If status goes on showing them as waiting, run this again.\n", slow)
	}
	if len(left) > 0 {
		fmt.Printf("The groups %v need new nodes first. Replace a lost node, and run this again.\n", left)
	}
	return nil
}

// repeatRecordedOrWarn lets no damaged file keep a cluster from serving.
func (c *connection) repeatRecordedOrWarn(ctx context.Context, admin *client.Client) error {
	err := c.repeatRecorded(ctx, admin)
	if errors.Is(err, provision.ErrUnreadable) {
		fmt.Printf("Warning: %v. Repeat the recent revocations and removals that were made with this credential file too.\n", err)
		return nil
	}
	return err
}
