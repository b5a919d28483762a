// Package effects is what a shard tells those outside it while it applies an entry. They return nothing,
// so nothing that is replicated can depend on them. They must not wait, and must copy the bytes that they keep.
//
// Structs go by value, since a pointer that passes through an interface would put each on the heap.
package effects

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

// Listener hears what an entry does, in order, for the leader that wrote it.
type Listener interface {
	// Verified says that a tag has held. confirmed is the standard form of the frame, if its meter waits for an acknowledgement.
	Verified(addr frame.NwkAddr, f record.Finding, sent Sent, confirmed []byte, delivered bool)
	// Recovered gives the outcome of a candidate, and Moved stands for that in a sealed shard.
	Recovered(record.Finding)
	Moved()
	// Held says that a copy has been stored, and Released that it has its verdict.
	Held(*held.Copy)
	Released(*held.Copy)
	// Executed gives the result of a command, and Sealed says that this has split the shard.
	Executed(*commandpb.Result)
	Sealed()
	// Stepped says that a step of the kept frames has been applied, which has some size.
	Stepped(s entry.Step, size int)
}

// Sent is how a verified frame came.
type Sent struct {
	Profile frame.Profile
	Version uint8
	// PHY is its standard form.
	PHY []byte
	// Reports are its clean copy, or those that it was rebuilt from.
	Reports []byte
	// Lead is how far its counter lay above the session's next.
	Lead int32
}

// NoLeader is the Listener of a follower.
var NoLeader Listener = deaf{}

type deaf struct{}

func (deaf) Verified(frame.NwkAddr, record.Finding, Sent, []byte, bool) {}
func (deaf) Recovered(record.Finding)                                   {}
func (deaf) Moved()                                                     {}
func (deaf) Held(*held.Copy)                                            {}
func (deaf) Released(*held.Copy)                                        {}
func (deaf) Executed(*commandpb.Result)                                 {}
func (deaf) Sealed()                                                    {}
func (deaf) Stepped(entry.Step, int)                                    {}
