package main

import (
	"fmt"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/server/node"
	"fernmoor.example/reweave/internal/store/vfs"
)

type clusterInitCmd struct {
	Dir          string   `arg:"" help:"A new directory for the cluster's files."`
	Nodes        []string `arg:"" name:"node" help:"Three or more of HOST:PORT or HOST:PORT@ZONE, as stations and other nodes will reach them."`
	Shards       int      `placeholder:"N" help:"Number of shards (default: six a node, and at least 48). It cannot change later, so allow for growth."`
	ReadingBytes int      `default:"40" help:"Length of a reading, for meters that are given none. It cannot change later."`
}

func (c *clusterInitCmd) Run() error {
	bootstrap := func(dir string, id uint32, genesis *api.Topology) error {
		return node.Bootstrap(loop.System, vfs.System, dir, id, genesis)
	}
	plan := provision.Plan{Shards: c.Shards, ReadingBytes: c.ReadingBytes, Bootstrap: bootstrap}
	for i, text := range c.Nodes {
		address, zone, _ := strings.Cut(text, "@")
		plan.Nodes = append(plan.Nodes, &api.Node{Id: uint32(i + 1), Address: address, Zone: zone})
	}
	dir := provision.Dir(c.Dir)
	genesis, err := dir.Init(plan)
	if err != nil {
		return err
	}
	fmt.Printf("Made a cluster of %d nodes and %d shards. Move each node's directory to its machine, and start it:\n", len(genesis.Nodes), len(genesis.Shards))
	for _, n := range genesis.Nodes {
		fmt.Printf("  %s   # %s\n", serveLine(dir, n.Id), n.Address)
	}
	fmt.Printf("Administer it with:\n  export REWEAVE_CREDENTIAL=%s\nKeep %s secret, backed up and off the nodes: it issues every credential.\n", dir.Admin(), dir.Authority())
	return nil
}
