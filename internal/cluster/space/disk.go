// Package space divides a node's disk and memory among their uses.
package space

import (
	"cmp"
	"math"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// Disk is how much room the data directory has. The zero value has not been measured.
type Disk struct {
	// Free leaves out the reserve, which serves checkpoints and consumers' confirmations.
	Free, Total uint64
	// While Filling, history is cut short. When Full, this node's leaders refuse reports.
	Filling, Full bool
	// From when nothing is free until it is no longer full, its replicas take only what their groups need them to.
	Exhausted bool
	// Retention is how much of that the disk has room for.
	Retention uint64
}

const (
	// Retention may take a quarter of the disk, up to assuredRetention, whatever else is on it.
	assuredRetention = 16 << 30
	// copiedRetention keeps a rebuild short, unless the operator has said how much history there is.
	copiedRetention = 6 << 30
)

func reserveOf(total uint64) uint64 { return min(total/16, 1<<30) }

// Next returns what follows from a new measurement. It sets no limit to Retention.
func (d *Disk) Next(available, total uint64) *Disk {
	reserve := reserveOf(total)
	next := &Disk{Free: Takeable(available, total), Total: total, Filling: available < 4*reserve, Full: available < 2*reserve, Retention: math.MaxUint64}
	next.Exhausted = next.Free == 0 || d.Exhausted && next.Full
	return next
}

// Takeable returns how much of the available bytes may be claimed without touching the reserve.
func Takeable(available, total uint64) uint64 { return available - min(available, reserveOf(total)) }

// CrampedFor reports whether the disk might fill if several copies of some size were written at once.
func (d *Disk) CrampedFor(size uint64) bool {
	const atOnce = 5 // a checkpoint, and the snapshots that a node receives
	return d.Total > 0 && d.Free < 3*reserveOf(d.Total)+atOnce*size
}

// LimitRetention sets Retention, given the sizes of the feeds.
func (d *Disk) LimitRetention(readings, verdicts uint64) {
	d.Retention = roomForRetention(d.Free+reserveOf(d.Total), d.Total, readings, verdicts)
}

// roomForRetention returns what the feeds, of the given sizes, may grow or must shrink to.
// It leaves a quarter of the disk free, and twice that at which it counts as filling.
func roomForRetention(available, total, readings, verdicts uint64) uint64 {
	room := available + readings + verdicts
	room -= min(room, max(total/4, 8*reserveOf(total)))
	// Readings that are not confirmed may take more than their half.
	return max(min(room, 2*(room-min(room, readings))), min(total/4, assuredRetention))
}

// RetentionRoom returns the bytes of history that the node keeps, of readings and of verdicts.
// chosen is the operator's figure for both, or 0.
func (d *Disk) RetentionRoom(chosen uint64) (readings, verdicts uint64) {
	return d.split(cmp.Or(chosen, d.Retention))
}

// CopiedRetentionRoom is RetentionRoom for what a new replica takes from its peers.
func (d *Disk) CopiedRetentionRoom(chosen uint64) (readings, verdicts uint64) {
	return d.split(cmp.Or(chosen, min(d.Retention, d.Total/4, copiedRetention)))
}

func (d *Disk) split(room uint64) (readings, verdicts uint64) {
	switch {
	case d.Total == 0:
		room = math.MaxUint64
	case d.Exhausted: // its replicas wait for room, which history must not keep from them
		return 0, min(room, reserveOf(d.Total)/4)
	case d.Filling:
		return 0, min(room, reserveOf(d.Total))
	}
	return room / 2, room - room/2
}

// KeptRoom returns the bytes that kept frames may take. chosen is the operator's figure, or 0.
func (d *Disk) KeptRoom(chosen uint64) uint64 {
	const unmeasured = 1 << 30
	return cmp.Or(chosen, min(d.Total/8, 64<<30), unmeasured)
}

// FullFor reports whether a group that this node leads lacks the room for a majority.
// followers are the beacons of those that answer. A full one that the majority can spare only falls behind.
func (d *Disk) FullFor(members int, followers []*peerpb.Beacon) bool {
	roomy := 0
	for _, b := range followers {
		if !b.DiskLow {
			roomy++
		}
	}
	return d.Full || roomy < len(followers) && 1+roomy < quorum.Majority(members)
}
