package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/node/admin"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/lookup"
)

// repeating has the flag of the commands that must be repeated after a restore.
type repeating struct {
	At loggedTime `placeholder:"TIME" help:"After ${repeat_after}: when this was first done, as the admin log has it, or 'now'."`
}

type loggedTime time.Time

// UnmarshalText is called by kong.
func (t *loggedTime) UnmarshalText(text []byte) error {
	if string(text) == "now" {
		*t = loggedTime(time.Now())
	} else if (*time.Time)(t).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither 'now' nor a time with its zone, such as 2027-01-09T02:21:10.5Z", text)
	}
	return nil
}

type metersEraseCmd struct {
	reporting
	repeating `set:"repeat_after=a restore or an accepted loss"`
	Meters    []lookup.Name `arg:"" name:"meter" help:"EUIs or external ids."`
	Yes       bool          `help:"Do not ask first, as it does at a terminal."`
}

func (c *metersEraseCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		euis, err := lookup.Meters(ctx, cluster, c.Meters...)
		if err == nil {
			err = lookup.CheckNoneIsAnID(ctx, cluster, c.Meters...)
		}
		if err == nil && !c.Yes {
			err = confirmErasure(ctx, cluster, euis)
		}
		if err != nil {
			return err
		}
		for i, name := range c.Meters {
			if _, isEUI := name.EUI(); !isEUI { // the id is about to go, and consumers' rows have only the EUI
				c.say("%s is the meter %s.", name, euis[i])
			}
		}
		removed, err := cluster.EraseMetersAt(ctx, time.Time(c.At), numbersOf(euis)...)
		if status.Code(err) == codes.FailedPrecondition { // their external ids may be gone
			return fmt.Errorf("%s: %s", strings.Trim(fmt.Sprint(euis), "[]"), status.Convert(err).Message())
		} else if err != nil && !errors.Is(err, client.ErrErasureIncomplete) { // a status says more
			return err
		}
		silent, err := checkNoCopyIsLeft(ctx, cluster)
		if err != nil {
			return fmt.Errorf("%w: %w", client.ErrErasureIncomplete, err)
		}
		c.say("Erased %s, of which %d had still been registered. Consumers, and the backups that were taken by hand, keep what they have.", english.Plural(len(euis), "meter", ""), removed)
		for _, id := range silent {
			c.say("Node %d does not answer, so the erasure is incomplete on its disk. It completes that by itself when it returns. If it never does, destroy that disk.", id)
		}
		return c.conclude(object{"dev_euis": euis, "removed": removed, "silent_nodes": append([]uint32{}, silent...)})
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
