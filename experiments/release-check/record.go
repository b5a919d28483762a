package main

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// record is all that the clients sent and got back. The check looks at nothing else.
type record struct {
	mu *sync.Mutex

	Sent      []transmission
	Reports   []report // A report's index travels as its tmst.
	Verdicts  []verdict
	Refusals  map[string]int
	Consumers map[string]consumer
	Replicas  []replica
	Erasures  map[uint64]period        // by meter, from the call to its answer
	Withheld  map[uint32]time.Duration // when an erasure returned, by the low 25 bits of its meter's address
	Outages   []period                 // in which no majority was up
	Takeovers []takeover
	Losses    []period                 // in which the nodes that `accept-loss` gave up may alone have stored something
	Redone    map[uint64]time.Duration // when an erasure that a loss had undone was repeated, by meter
	Restores  []time.Duration
	Restored  time.Duration // when the last restore began, if any did
	Drained   time.Duration // Consumers and replicas were read after this, so they may lack what a second pass gave later.
	Replayed  time.Duration // when the operator began to replay what was in doubt
	Mishaps   []string      // such as a process that ended by itself
}

func (r *record) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// clone returns a record whose lists and maps can be changed, though not the bytes and maps within their elements.
func (r *record) clone() *record {
	c := *r
	c.Sent, c.Reports, c.Verdicts, c.Replicas = slices.Clone(r.Sent), slices.Clone(r.Reports), slices.Clone(r.Verdicts), slices.Clone(r.Replicas)
	c.Erasures, c.Consumers = maps.Clone(r.Erasures), map[string]consumer{}
	for name, x := range r.Consumers {
		c.Consumers[name] = consumer{x.Promise, slices.Clone(x.Got)}
	}
	return &c
}

func (r *record) mishap(format string, args ...any) {
	r.change(func() { r.Mishaps = append(r.Mishaps, fmt.Sprint(now(), ": ", fmt.Sprintf(format, args...))) })
}

// consumer adds one, and returns the function that records what it gets.
func (r *record) consumer(name string, p promise) func(arrival) {
	r.change(func() { r.Consumers[name] = consumer{Promise: p} })
	return func(a arrival) {
		r.change(func() { r.Consumers[name] = consumer{p, append(r.Consumers[name].Got, a)} })
	}
}

type period struct{ From, To time.Duration }

func (p period) has(t time.Duration) bool { return p.From <= t && t <= p.To }

// name is what may be delivered at most once.
type name struct {
	Meter, Session uint64
	Counter        uint32
}

func (n name) String() string { return fmt.Sprintf("%016x/%016x/%d", n.Meter, n.Session, n.Counter) }

type transmission struct {
	Name              name
	At                time.Duration
	Payload, Standard []byte
	Profile           frame.Profile
	Forged            bool
	Story             story
	Case              string // the mechanism that must recover it, if it has no clean copy
}

type report struct {
	Of, Station    int
	Frame          []byte
	Damaged        bool
	ViaAgent       bool          // If so, Acked is the agent's answer, since the cluster's cannot be seen.
	MayBeLost      bool          // Its agent was down, or was killed within a second.
	GivenUp        bool          // It was acknowledged in one of the record's Losses.
	Offered, Acked time.Duration // 0 is for never
}

// place is where a feed has a reading or a verdict.
type place struct {
	Shard  uint32
	Offset uint64
}

type verdict struct {
	Place           place
	Digest          uint64
	At              time.Duration
	Report, Station int
	Frame           []byte
	Name            name
	Outcome         api.Outcome
	Reason          api.Reason
	Presumed        bool
}

// promise is what the manual says that a consumer gets.
type promise int

const (
	exactlyOnce   promise = iota
	oneFeed               // the same, but only as long as its cluster lasts
	onceOrInDoubt         // Only a replay repeats a reading. It is labelled, and brings all the rest.
	standardFrame         // the same, but no intact plain frame
	atLeastOnce
)

type consumer struct {
	Promise promise
	Got     []arrival
}

// arrival is a reading as a consumer got it. Only a feed gives the fields from Place on.
type arrival struct {
	Name              name
	Payload, Standard []byte        // A network server gets only the standard frame.
	At                time.Duration // 0 if it is not known
	Replay            bool
	Place             place
	Digest            uint64
	Recovered         bool
	Stations          []int
}

// replica is one feed of one shard, as one node gave it at the end.
type replica struct {
	Node, Shard uint32
	OfVerdicts  bool
	Digests     map[uint64]uint64 // by offset, and 0 for an erased record
}

// takeover is a fault of a target's active forwarder, with the silence that the manual allows.
type takeover struct {
	period
	Target, Fault string
	Limit         time.Duration
}
