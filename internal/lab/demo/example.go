package demo

import (
	"context"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/explain"
)

// showExample prints the recent recovery to which history gave most.
func (d *Demo) showExample(ctx context.Context, admin *client.Client) error {
	status, err := admin.GetStatus(ctx, &api.StatusRequest{Detail: true})
	if err != nil {
		return err
	}
	var best explain.Packet
	given := func(p explain.Packet) int { return strings.Count(p.Origins, string(explain.Predicted)) }
	for _, node := range status.Nodes {
		for _, r := range node.RecentRecoveries {
			if p := explain.Delivered(frame.Lengths{len(r.Payload)}, r, nil); given(p) > given(best) {
				best = p
			}
		}
	}
	if given(best) > 0 {
		d.say("\nOne recovery, as `reweave explain` shows it:\n%s", best)
	}
	return nil
}
