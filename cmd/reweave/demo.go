package main

import (
	"context"
	"os"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/demo"
	"fernmoor.example/reweave/internal/lab/sim"
)

type demoCmd struct {
	Duration time.Duration `default:"20s" help:"How long the fleet transmits."`
	Profile  frame.Profile `default:"full" help:"The meters' frames: full, conformant, lean, spread, strong or plain."`
	Rate     float64       `default:"2000" help:"Readings a second."`
	Seed     uint64        `default:"1" help:"Seed of the region and its traffic."`
	Stay     bool          `help:"After the summary, keep the fleet and the dashboard running until Ctrl-C."`
}

func (c *demoCmd) Run(ctx context.Context) error {
	show, err := demo.New(demo.Options(*c), os.Stdout)
	if err != nil {
		return err
	}
	cluster, remove, err := localFlags{fleet: sim.Fleet{Seed: c.Seed, Profile: c.Profile}}.start(ctx, "", frame.DefaultReadingLen)
	if err != nil {
		return err
	}
	defer remove()
	return show.Run(ctx, cluster)
}
