// Package fake is a disk in memory for tests and simulations. It loses power, fills,
// is slow, rots and fails, all by a seed, and keeps no promise that POSIX does not make.
package fake

import (
	"math/rand/v2"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Op is a kind of operation.
type Op string

// The operations.
const (
	Look   Op = "look"   // Stat, List, Space, Lock, and an Open that changes nothing
	Change Op = "change" // Mkdir, Rename, Link, and an Open that may create or truncate
	Delete Op = "delete" // each name that RemoveAll takes away
	Read   Op = "read"
	Write  Op = "write" // and Reserve
	Sync   Op = "sync"
)

// Disk outlives the processes that mount it. Its fields may be set between
// operations, and its functions may call its methods.
type Disk struct {
	// Capacity is its size in bytes, of which something else has Taken a part.
	Capacity, Taken int64
	// Delay, if set, says how long an operation waits before it takes effect.
	Delay func(op Op, bytes int) time.Duration
	// Fault, if set, is asked after that, and its error fails the operation. A failed write
	// leaves a part. A failed sync leaves what it had to write readable, and never writes it.
	Fault func(op Op, path string) error

	mu     sync.Mutex
	random *rand.Rand
	tree   *tree
}

// New returns an empty disk of 1 GiB.
func New(seed uint64) *Disk {
	return &Disk{Capacity: 1 << 30, random: rand.New(rand.NewPCG(seed, 0)), tree: newTree(newDir())}
}

// Mount gives a process the disk until the next Kill, Crash or Restore. From then on the
// process has a private copy with no limits or faults, on which it can run to its end.
// Nothing waits unless Delay says so.
func (d *Disk) Mount(p loop.Process) vfs.FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &mount{disk: d, tree: d.tree, process: p}
}

// Kill is the end of every process, on a machine that keeps what they wrote.
func (d *Disk) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tree = newTree(d.tree.root.clone())
}

// Crash is a loss of power. Of what was not synced, any sectors, sizes and names may be lost.
func (d *Disk) Crash() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tree = newTree(d.afterCrash())
}

func (d *Disk) afterCrash() *inode {
	kept := []float64{0, 0, 0.5, 0.9, 1}[d.random.IntN(5)]
	return d.tree.root.afterCrash(func() bool { return d.random.Float64() < kept })
}

// Image is a disk's contents at one moment.
type Image struct{ root *inode }

// Copy returns what a Crash might leave now, as a snapshot of the volume does.
func (d *Disk) Copy() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Image{d.afterCrash()}
}

// Restore puts back a copy of any disk. The zero Image is an empty disk.
func (d *Disk) Restore(image Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tree = newTree(newDir())
	if image.root != nil {
		d.tree = newTree(image.root.clone())
	}
}

// Used returns the bytes that its files take.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.tree.used
}
