// Package replica keeps state machines in step on several nodes. A Host runs
// one Raft group per machine over a single log on disk, and handles
// checkpoints, snapshots, membership and the return of a node whose disk is
// old, empty or corrupt. It knows nothing of what the entries mean.
// docs/replication.md gives the protocol and its conditions.
package replica

import (
	"context"
	"io"
	"net"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// MaxEntry is the largest proposal.
const MaxEntry = consensus.MaxEntry

// Status is a group's state as this node's replica sees it. Its slices are read-only.
type Status = consensus.Status

// NodeID names a node. Ids start at 1; 0 means no node.
type NodeID = consensus.NodeID

// GroupID names a replicated state machine. Ids start at 0.
type GroupID uint32

// Machine is the state that a group replicates. Every method but Load and Receive runs
// on the group's own goroutine. None runs beside Load.
type Machine interface {
	// Apply takes the committed entries in order. data is immutable.
	Apply(data []byte)
	// Lead says that this replica leads and has applied every earlier entry.
	Lead()
	// Follow says that it no longer leads. Between Lead and Follow the entries
	// applied are exactly those proposed, in order. Proposals not applied by
	// then may or may not be applied later.
	Follow()
	// Capture returns the present state. It must be cheap: copy on write.
	// A group holds at most one Image at a time.
	Capture() Image
	// Load reads what Image.Save wrote, at start. An error means a corrupt
	// disk: the group rejoins, and calls Reset once it has something to apply.
	// But one that wraps errors.ErrUnsupported means another release's format, and one that is vfs.Refused
	// shows no damage. Nothing is erased then, and Host.Failed reports it. A group that has no checkpoint
	// yet calls Reset instead of Load, before it applies or receives anything.
	Load(r io.Reader) error
	// Have describes what this replica holds already, for the sender's Image.Send.
	Have() []byte
	// Receive reads what Image.Send wrote. It runs off the group's goroutine,
	// with no Apply or Capture meanwhile. The group then calls install, and
	// saves a new Image before it acknowledges the snapshot. After an error the
	// machine must be as it was.
	Receive(r io.Reader) (install func(), err error)
	// Reset makes the machine empty and deletes its side files.
	Reset() error
}

// Mender is a Machine that goes on with damaged side files.
type Mender interface {
	// Mending reports whether they lack something that it has yet to fetch. It is safe for concurrent use.
	Mending() bool
	// Truncated reports whether they begin after something that the machine needs. It may read the disk, and is called on the group's goroutine.
	Truncated() bool
}

// Forker is a Machine that numbers what it shows to readers, and must not use a number again after an accepted loss.
type Forker interface {
	// Fork returns the entry that moves its numbers on for a new lineage, or nil if they are final. It is applied
	// before any entry that the lost replicas may have replaced. It is called on the group's goroutine.
	Fork(lineage uint64) []byte
}

// Image is a machine's state at one entry. Its methods run off the group's
// goroutine. The group checksums both streams.
type Image interface {
	// Save writes a checkpoint for Load, and syncs the side files it refers to.
	// An empty write to w fails once the checkpoint should be put off.
	Save(w io.Writer) error
	// Send writes a snapshot for Receive on a replica that holds have. That is empty for a snapshot that is only set aside.
	Send(w io.Writer, have []byte) error
	// Release ends the image's life. saved says that the checkpoint is durable.
	Release(saved bool)
}

// Transport carries a Host's traffic to the other nodes.
type Transport interface {
	// Queue copies msg and never blocks. It may drop messages, but keeps their
	// order within a connection. The peer passes msg to Host.Deliver.
	Queue(to NodeID, msg []byte)
	// Enclose is Queue for heartbeats and their replies. They may wait up to timing.Ping for a write that is made anyway.
	Enclose(to NodeID, msg []byte)
	// QueueBacklog is Queue for entries that are committed already. It drops them while the link has no room to spare.
	QueueBacklog(to NodeID, msg []byte)
	// Flush sends what is queued, and never blocks. It follows each round of the
	// groups' turns, so a machine may queue messages of its own for it.
	Flush()
	// Dial opens a bulk stream, which the peer passes to Host.ServeStream.
	Dial(ctx context.Context, to NodeID) (net.Conn, error)
}
