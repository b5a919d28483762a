// Package localcluster runs a cluster of real node processes on this machine,
// with all its files in one directory.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// Config describes a cluster. Only Dir is needed.
type Config struct {
	// Dir is new or empty, or holds a cluster that Start made before.
	Dir string
	// Binary is the reweave program; by default the one that is running.
	Binary string
	// CoresPerNode confines each node to processors of its own, as far as there
	// are enough. With 0 there is no limit.
	CoresPerNode int
	// ServeFlags, if set, gives more flags for a node's `reweave serve`.
	ServeFlags func(id uint32) []string

	// The rest shapes a new cluster. A count or length that differs from an
	// existing cluster's is an error.
	Nodes        int        // by default len(Specs), and at least Replicas
	Replicas     int        // by default 3
	Specs        []NodeSpec // for the first nodes
	Shards       int
	ReadingBytes int
}

// Cluster is a running local cluster. It is safe for concurrent use.
type Cluster struct {
	Dir       provision.Dir
	Authority *pki.Authority
	Admin     *client.Credential

	config Config
	lock   *os.File
	mu     sync.Mutex
	nodes  []*Node
	record record
}

// Start makes the cluster if need be, starts its nodes, and returns once all are
// ready. The caller closes it.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	if config.CoresPerNode < 0 {
		return nil, fmt.Errorf("a node cannot have %d cores", config.CoresPerNode)
	}
	if config.Binary == "" {
		config.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	c := &Cluster{Dir: provision.Dir(config.Dir), config: config}
	c.lock, err = lockDir(config.Dir)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if err := c.openRecord(ctx); err != nil {
		return nil, err
	}
	c.Authority, err = pki.LoadAuthority(c.Dir.Authority())
	if err != nil {
		return nil, err
	}
	c.Admin, err = client.LoadCredential(c.Dir.Admin())
	if err != nil {
		return nil, err
	}
	if err := c.followTopology(); err != nil {
		return nil, err
	}
	for _, member := range c.record.Nodes {
		n, err := c.newNode(member.ID, member.NodeSpec)
		if err != nil {
			return nil, err
		}
		c.nodes = append(c.nodes, n)
		if err := n.Start(); err != nil {
			return nil, fmt.Errorf("start node %d: %w", n.ID, err)
		}
	}
	const patience = 5 * time.Minute // for a large registry on a slow disk
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// lockDir keeps a second Start out, whose nodes could not listen, while those of
// the first answered that they were ready.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("the cluster in %s is running already (%w)", dir, err)
	}
	return lock, nil
}

// Nodes lists the nodes, running or not, in order of id.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with an id, or nil.
func (c *Cluster) Node(id uint32) *Node {
	for _, n := range c.Nodes() {
		if n.ID == id {
			return n
		}
	}
	return nil
}

// Servers lists the nodes' addresses.
func (c *Cluster) Servers() (addresses []string) {
	for _, n := range c.Nodes() {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// Issue makes a credential in memory. Its Save method writes it to a file.
func (c *Cluster) Issue(id pki.Identity) (*client.Credential, error) {
	return c.Authority.Issue(id, c.Servers(), pki.DefaultValidity)
}

// WaitReady waits for each node that has not been killed or stopped.
func (c *Cluster) WaitReady(ctx context.Context) error {
	waits, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		if n.Running() || n.Crash() != nil {
			waits.Go(func() error { return n.WaitReady(ctx) })
		}
	}
	return waits.Wait()
}

// Crashes describes each node that has ended by itself and not been started since.
func (c *Cluster) Crashes() (crashes []string) {
	for _, n := range c.Nodes() {
		if err := n.Crash(); err != nil {
			crashes = append(crashes, fmt.Sprintf("node %d %v", n.ID, err))
		}
	}
	return crashes
}

// AddNode puts a new node in the topology and starts it. Replicas are still
// moving when it returns.
func (c *Cluster) AddNode(ctx context.Context, spec NodeSpec) (*Node, error) {
	if err := spec.chooseAddresses(); err != nil {
		return nil, err
	}
	admin, err := client.New(c.Admin, client.Options{})
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	id, err := provision.Operator{Admin: admin, Authority: c.Authority, Dir: c.Dir}.Add(ctx, spec.Address, spec.Zone)
	if err != nil {
		return nil, err
	}
	n, err := c.Adopt(id, spec)
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// Adopt makes the Node for an id that the caller has brought in, with
// provision.Operator on the cluster's Dir. It does not start it.
func (c *Cluster) Adopt(id uint32, spec NodeSpec) (*Node, error) {
	if err := spec.chooseAddresses(); err != nil {
		return nil, err
	}
	n, err := c.newNode(id, spec)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = append(c.nodes, n)
	slices.SortFunc(c.nodes, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	c.record.Nodes = append(c.record.Nodes, member{id, spec})
	return n, c.saveRecord()
}

// Stop stops all nodes at once with SIGTERM, and kills those that outlast ctx.
func (c *Cluster) Stop(ctx context.Context) error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var stops sync.WaitGroup
	for i, n := range nodes {
		stops.Go(func() {
			if err := n.Stop(ctx); err != nil {
				errs[i] = fmt.Errorf("node %d: %w", n.ID, err)
			}
		})
	}
	stops.Wait()
	return errors.Join(errs...)
}

// Close kills the nodes that still run, and leaves the files.
func (c *Cluster) Close() {
	for _, n := range c.Nodes() {
		n.Kill()
	}
	_ = syscall.Flock(int(c.lock.Fd()), syscall.LOCK_UN) // a child that is starting has a copy of the descriptor
	c.lock.Close()
}
