package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/server/admin"
)

type metersEraseCmd metersRemoveCmd

func (c *metersEraseCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		removed, err := cluster.EraseMeters(ctx, numbersOf(c.DevEUIs)...)
		if err != nil && !errors.Is(err, client.ErrErasureIncomplete) { // a status says more, and a node of the last release says nothing
			return err
		}
		silent, err := checkNoCopyIsLeft(ctx, cluster)
		if err != nil {
			return fmt.Errorf("%w: %w", client.ErrErasureIncomplete, err)
		}
		fmt.Printf("Erased %s, of which %d had still been registered. Earlier backups and consumers keep what they have.\n", english.Plural(len(c.DevEUIs), "meter", ""), removed)
		for _, id := range silent {
			fmt.Printf("Node %d does not answer, so the erasure is incomplete on its disk. It completes that by itself when it returns. If it never does, destroy that disk.\n", id)
		}
		return nil
	})
}

// checkNoCopyIsLeft fails unless every node erases its copies by itself, and returns those that have yet to.
func checkNoCopyIsLeft(ctx context.Context, from health.Source) (silent []uint32, err error) {
	cluster, err := health.Ask(ctx, from, &api.StatusRequest{})
	if err != nil {
		return nil, err
	}
	unreached, silent := admin.Unerased(cluster)
	var copies []error
	for _, node := range cluster.Nodes {
		if node.Error != "" && slices.Contains(unreached, node.Id) {
			copies = append(copies, fmt.Errorf("node %d may keep a copy from before a loss, and does not answer. Erase the meters again once it is back, or destroy its disk", node.Id))
		}
		for _, alert := range setAsideOn(node) {
			copies = append(copies, fmt.Errorf("node %d may keep a copy. %s", node.Id, alert))
		}
	}
	return silent, errors.Join(copies...)
}

func numbersOf(euis []frame.EUI64) []uint64 {
	numbers := make([]uint64, len(euis))
	for i, eui := range euis {
		numbers[i] = uint64(eui)
	}
	return numbers
}
