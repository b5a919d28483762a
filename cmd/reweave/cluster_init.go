package main

import (
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/vfs"
)

type clusterInitCmd struct {
	Dir          string   `arg:"" help:"A new directory for the cluster's files."`
	Nodes        []string `arg:"" name:"node" help:"Three or more of HOST:PORT or HOST:PORT@ZONE, as stations and other nodes will reach them."`
	Shards       int      `placeholder:"N" help:"Number of shards (default: four a node). 'cluster split' adds more later."`
	Replicas     *int     `enum:"3,5" placeholder:"N" help:"Copies of each shard (default: 5 with five nodes or more, and otherwise 3). Three outlive the loss of any node, and five of any two. 'cluster replicas' changes that later."`
	ReadingBytes int      `default:"40" help:"Length of a reading, for meters that are given none. It cannot change later."`
}

func (c *clusterInitCmd) Run() error {
	dir := provision.Dir(c.Dir)
	bootstrap := func(data string, id uint32, genesis *api.Topology) error {
		credential, err := pki.LoadCredential(dir.NodeCredential(id))
		if err != nil {
			return err
		}
		return hosted.Bootstrap(loop.System, vfs.System, data, id, genesis, credential.StorageKeys()...)
	}
	plan := provision.Plan{Nodes: provision.ParseNodes(c.Nodes), Shards: c.Shards, Replicas: topology.SizeFor(len(c.Nodes)), ReadingBytes: c.ReadingBytes, Bootstrap: bootstrap}
	if c.Replicas != nil {
		plan.Replicas = *c.Replicas
	}
	genesis, err := dir.Init(plan)
	if err != nil {
		return err
	}
	printNextSteps("Made", dir, genesis)
	if c.Replicas == nil && plan.Replicas > topology.Replicas {
		fmt.Println("Five replicas outlive any two nodes. `--replicas 3` takes two fifths less memory and disk, and outlives any one node, or one of three zones of any size.")
	}
	return nil
}

func printNextSteps(did string, dir provision.Dir, top *api.Topology) {
	nodes := topology.Active(top)
	fmt.Printf("%s a cluster of %d nodes and %d shards, with %d replicas of each. Move each node's directory to its machine, and start it:\n",
		did, len(nodes), len(topology.LiveShards(top)), topology.NodesNeeded(top))
	for _, n := range nodes {
		fmt.Printf("  %s   # %s\n", serveLine(dir, n.Id), n.Address)
	}
	for _, c := range topology.Crowded(top) {
		fmt.Println("Warning:", c.String()+".", topology.CrowdingRemedy)
	}
	fmt.Printf("Administer it with:\n  export REWEAVE_CREDENTIAL=%s\nKeep %s secret and off the nodes: it issues every credential.\n", dir.Admin(), dir.Authority())
}
