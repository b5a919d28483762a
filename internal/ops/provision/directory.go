// Package provision makes a cluster's files, and takes nodes in and out of a
// running cluster.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Dir is the operator's directory for a cluster:
//
//	authority.pem          stays with the operator
//	admin.pem
//	node1/credential.pem   each node's directory goes to its machine
//	node1/data/
type Dir string

// Authority returns the path of the cluster's authority.
func (d Dir) Authority() string { return filepath.Join(string(d), "authority.pem") }

// Admin returns the path of the first admin credential.
func (d Dir) Admin() string { return filepath.Join(string(d), "admin.pem") }

// Node returns the directory of a node's files.
func (d Dir) Node(id uint32) string { return filepath.Join(string(d), fmt.Sprint("node", id)) }

// NodeCredential returns the path of a node's credential.
func (d Dir) NodeCredential(id uint32) string { return filepath.Join(d.Node(id), "credential.pem") }

// NodeData returns the path of a node's data directory.
func (d Dir) NodeData(id uint32) string { return filepath.Join(d.Node(id), "data") }

// ParseNodes numbers nodes that are given as HOST:PORT or HOST:PORT@ZONE.
func ParseNodes(places []string) (nodes []*api.Node) {
	for i, text := range places {
		address, zone, _ := strings.Cut(text, "@")
		nodes = append(nodes, &api.Node{Id: uint32(i + 1), Address: address, Zone: zone})
	}
	return nodes
}

// Plan describes a new cluster.
type Plan struct {
	Nodes        []*api.Node
	Shards       int // 0 for the default
	Replicas     int // likewise
	ReadingBytes int
	// Bootstrap writes one node's first state. It is node.Bootstrap, or wraps it.
	Bootstrap func(dataDir string, id uint32, genesis *api.Topology) error
}

// Init fills a new or empty directory with the files of a new cluster.
func (d Dir) Init(plan Plan) (*api.Topology, error) {
	if _, err := frame.NewFormat(plan.ReadingBytes); err != nil {
		return nil, err
	}
	genesis, err := topology.GenesisOfSize(cmp.Or(plan.Replicas, topology.Replicas), plan.Nodes, plan.Shards, plan.ReadingBytes)
	if err != nil {
		return nil, err
	}
	if err := d.CheckUnused(); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := d.WriteCredentials(authority, genesis); err != nil {
		return nil, err
	}
	for _, n := range genesis.Nodes {
		if err := plan.Bootstrap(d.NodeData(n.Id), n.Id, genesis); err != nil {
			return nil, fmt.Errorf("node %d: %w", n.Id, err)
		}
	}
	return genesis, nil
}

// CheckUnused fails unless the directory is new or empty.
func (d Dir) CheckUnused() error {
	present, err := os.ReadDir(string(d))
	if len(present) > 0 {
		return fmt.Errorf("%s is not empty, and a cluster's files are never overwritten", d)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// FirstAdmin is the admin whose credential comes with a new or a restored cluster.
var FirstAdmin = pki.Identity{Role: pki.Admin, Name: "admin"}

// WriteCredentials writes the authority, and new credentials for an admin and the active nodes.
func (d Dir) WriteCredentials(authority *pki.Authority, top *api.Topology) error {
	issuer := issuerFor(authority, top)
	err := issuer.Issue(FirstAdmin, d.Admin())
	for _, n := range topology.Active(top) {
		err = errors.Join(err, issuer.IssueNode(n, d.NodeCredential(n.Id)))
	}
	return errors.Join(err, authority.Save(d.Authority()))
}
