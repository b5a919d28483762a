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
	"errors"
	"fmt"
	"slices"
)

// Level chooses the rules by which entries are applied, and the formats that are written.
type Level uint32

// Rule is a change of what is stored, or of how entries are applied. Its value is the level that brought it.
type Rule Level

// The levels.
const (
	Sixth = iota + 6
	Seventh

	// Newest is that of a new cluster, and of one whose upgrade to this release is final.
	Newest = Seventh
	// Previous is the newest that the release before this one knows. Only that release can run beside this one.
	Previous = Newest - 1
	// Oldest is the first that this release reads. Its rules have no names, since they are always in force.
	Oldest = Sixth
)

// Formats has the versions of what is written at one level.
type Formats struct {
	// Entry, Snapshot and Checkpoint are a shard's.
	Entry, Snapshot, Checkpoint byte
	// Mesh is the protocol that a release names in its handshake if this is the newest level that it knows.
	// So each node knows the other's release before it has sent any entry.
	Mesh string
}

// table gains a row with each level, whose migration is in package shard. No row ever changes.
var table = [Newest + 1]Formats{
	Sixth:   {Entry: 7, Snapshot: 13, Checkpoint: 14, Mesh: "reweave-peer/6"},
	Seventh: {Entry: 8, Snapshot: 15, Checkpoint: 16, Mesh: "reweave-peer/7"},
}

// Formats panics for a level that has no row, since any version that it chose would be misread.
func (l Level) Formats() Formats {
	if l < Oldest || l > Newest {
		panic(fmt.Sprintf("this release has no formats for level %d", l))
	}
	return table[l]
}

// Find returns the newest level whose formats match.
func Find(matches func(Formats) bool) (l Level, found bool) {
	for l = Newest; l >= Oldest; l-- {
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

// ErrTooOld ends the refusal of anything from below the oldest level, and names the step.
var ErrTooOld = errors.New("only release 0.7 can open that. It is left as it is: migrate it as docs/upgrade.md says under 'Older data'")

// Unreadable refuses data of a version that no level has. It is an errors.ErrUnsupported, so that nobody takes it for damage.
func Unreadable(what string, version byte, versionIn func(Formats) byte) error {
	if version < versionIn(table[Oldest]) {
		return fmt.Errorf("%w: %s has format version %d, from below level %d, and %w", errors.ErrUnsupported, what, version, Oldest, ErrTooOld)
	}
	return fmt.Errorf("%w: %s has format version %d, which this release does not read", errors.ErrUnsupported, what, version)
}
