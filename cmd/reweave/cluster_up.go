package main

import (
	"context"
	"fmt"
	"strings"
	"time"
)

type clusterUpCmd struct {
	Dir          string     `arg:"" optional:"" default:"reweave-cluster" type:"path" help:"Directory for the cluster's files, which are kept for the next time (default: ${default})."`
	Local        localFlags `embed:""`
	ReadingBytes int        `placeholder:"40" help:"Length of a reading, for meters that are given none."`
}

func (c *clusterUpCmd) Run(ctx context.Context) error {
	cluster, kill, err := c.Local.start(ctx, c.Dir, c.ReadingBytes)
	if err != nil {
		return err
	}
	defer kill()
	for _, n := range cluster.Nodes() {
		fmt.Printf("node %d  %s  metrics http://%s/metrics  pid %d  log %s\n", n.ID, n.Address, n.HTTP, n.PID(), n.Log)
	}
	fmt.Printf(`
The cluster is ready. In another terminal:

  export REWEAVE_CREDENTIAL='%s'
  reweave status                        # how it is
  reweave dashboard                     # the same, in a browser
  reweave meters import FILE            # register meters
  reweave credential issue station EUI  # let a station in
  reweave tail                          # print readings as they come

To fill it with simulated traffic instead:

  reweave sim run --credential "$REWEAVE_CREDENTIAL" --profile full --scenario regional-storm

Ctrl-C stops it. The same command starts it again, with its data.
`, strings.ReplaceAll(cluster.Dir.Admin(), "'", `'\''`))

	told := map[uint32]bool{}
	for ctx.Err() == nil {
		for _, n := range cluster.Nodes() {
			if err := n.Crash(); err != nil && !told[n.ID] {
				told[n.ID] = true
				say("Node %d %v\nTo start it again:\n  %s", n.ID, err, strings.Join(n.Argv, " "))
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
	defer cancel()
	return cluster.Stop(stopping)
}
