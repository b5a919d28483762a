// Package levels is the one table of format levels.
//
// A cluster is upgraded one node at a time, so for a while two releases share its data. Its level says
// which formats and rules are in force, and rises only when the upgrade is made final. All replicas of
// a shard must change their rules at the same entry, so a shard takes its level from its own log: each
// entry names one, and the first of a higher level raises the shard for good.
//
// Code asks for a Rule by its name, and not for a level by its number.
package levels

import (
	"fmt"
	"slices"
)

// Level chooses the rules by which entries are applied, and the formats that are written.
type Level uint32

// The levels.
const (
	First = iota + 1
	Second
	Third
	Fourth
	Fifth
	Sixth
	Seventh

	// Newest is that of a new cluster, and of one whose upgrade to this release is final.
	Newest = Seventh
	// Previous is the newest that the release before this one knows. Only that release can run beside this one.
	Previous = Newest - 1
	// Lowest is the first at which this release takes reports. A cluster below it rises to it by itself.
	// The last release does the same, so that closes no way back.
	Lowest = Fourth
)

// Formats has the versions of what is written at one level.
type Formats struct {
	// Entry, Snapshot and Checkpoint are a shard's.
	Entry, Snapshot, Checkpoint byte
	// Mesh is the protocol that a release names in its handshake if this is the newest level that it knows.
	// So each node knows the other's release before it has sent any entry.
	Mesh string
}

// table never changes but by a new row, whose migration is in package shard.
var table = [Newest + 1]Formats{
	First:   {Entry: 1, Snapshot: 1, Checkpoint: 2},
	Second:  {Entry: 3, Snapshot: 5, Checkpoint: 6},
	Third:   {Entry: 4, Snapshot: 7, Checkpoint: 8, Mesh: "reweave-peer/3"},
	Fourth:  {Entry: 5, Snapshot: 9, Checkpoint: 10, Mesh: "reweave-peer/4"},
	Fifth:   {Entry: 6, Snapshot: 11, Checkpoint: 12, Mesh: "reweave-peer/5"},
	Sixth:   {Entry: 7, Snapshot: 13, Checkpoint: 14, Mesh: "reweave-peer/6"},
	Seventh: {Entry: 8, Snapshot: 15, Checkpoint: 16, Mesh: "reweave-peer/7"},
}

// Formats panics for a level that has no row, since any version that it chose would be misread.
func (l Level) Formats() Formats {
	if l < First || l > Newest {
		panic(fmt.Sprintf("this release has no formats for level %d", l))
	}
	return table[l]
}

// Find returns the newest level whose formats match.
func Find(matches func(Formats) bool) (l Level, found bool) {
	for l = Newest; l >= First; l-- {
		if matches(table[l]) {
			return l, true
		}
	}
	return 0, false
}

// Has reports whether a rule is in force.
func (l Level) Has(r Rule) bool { return l >= Level(r) }

// Lacks tells operators what is wrong in a cluster at this level, until its upgrade is final.
func (l Level) Lacks() []string { return slices.Concat(lackedBelow[min(l, Newest)+1:]...) }
