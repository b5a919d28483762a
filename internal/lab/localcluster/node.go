package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"
)

// NodeSpec says where a node runs. What is left empty is chosen.
type NodeSpec struct {
	// Address is the node's address in the topology; by default a free loopback port.
	Address string `json:"address"`
	// Listen is where the node itself listens, if a proxy stands at Address.
	Listen string `json:"listen,omitzero"`
	// HTTP serves health and metrics, and must be within this process's reach.
	HTTP string `json:"http"`
	Zone string `json:"zone,omitzero"`
	// Data is the data directory; by default it is in the cluster's directory.
	Data string `json:"data,omitzero"`
	// Wrap goes before the command, as in "ip netns exec NAME". It must exec it.
	Wrap []string `json:"wrap,omitzero"`
}

func (s *NodeSpec) chooseAddresses() (err error) {
	for _, address := range []*string{&s.Address, &s.HTTP} {
		if *address == "" && err == nil {
			*address, err = FreeAddress()
		}
	}
	return err
}

// Node is one `reweave serve` process. Start starts it again after Kill or Stop.
type Node struct {
	ID uint32
	NodeSpec
	Process
}

func (c *Cluster) newNode(id uint32, spec NodeSpec) (*Node, error) {
	if spec.Data == "" {
		spec.Data = c.Dir.NodeData(id)
	}
	n := &Node{ID: id, NodeSpec: spec}
	serve := []string{
		c.config.Binary, "serve", "--credential", c.Dir.NodeCredential(id), "--data", spec.Data,
		"--listen", cmp.Or(spec.Listen, spec.Address), "--http", spec.HTTP,
	}
	if c.config.ServeFlags != nil {
		serve = append(serve, c.config.ServeFlags(id)...)
	}
	n.Argv, n.Log = slices.Concat(spec.Wrap, serve), c.Dir.Node(id)+".log"
	var err error
	n.CPUs, err = CPUsFor(int(id-1), c.config.CoresPerNode)
	return n, err
}

// probe ignores any proxy in the environment, and keeps no connection.
var probe = http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

// Ready asks the node whether each of its replicas is a caught-up voter.
func (n *Node) Ready() bool {
	response, err := probe.Get("http://" + n.HTTP + "/readyz?settled")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// WaitReady returns once the node is ready, or with the reason if it ends first.
func (n *Node) WaitReady(ctx context.Context) error {
	for !n.Ready() {
		if err := n.Crash(); err != nil {
			return fmt.Errorf("node %d %w", n.ID, err)
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("node %d is not ready: %w; its log ends:\n%s", n.ID, ctx.Err(), n.LogTail())
		}
	}
	return nil
}

// Restart kills the node if it runs, starts it, and waits until it is ready.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// StartEmpty ends the node if it runs, and starts it with no data.
func (n *Node) StartEmpty() error {
	n.Kill()
	if err := os.RemoveAll(n.Data); err != nil {
		return err
	}
	return n.Start()
}
