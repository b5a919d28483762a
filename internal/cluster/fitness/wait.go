package fitness

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Wait is the time that a report loses there, by its cause.
// It counts only the node's own part, and needs no leader, so it also shows when a node could take work back.
type Wait struct {
	CPU, Disk, Link time.Duration
}

// A report waits for the sync that is under way and then for its own. It travels to its leader, and then to a follower.
const syncsInWait, tripsInWait = 2, 2

// FailedDisk is the wait from which a disk counts as failed: its syncs then take as long as a leader waits for a commit.
const FailedDisk = syncsInWait * timing.CommitWait

// Longest returns the largest part. The parts overlap, so their sum would say too much.
func (w Wait) Longest() time.Duration { return max(w.CPU, w.Disk, w.Link) }

// cause blames the CPU last, since work also queues for a core behind a slow disk or link.
func (w Wait) cause() api.Resource {
	switch {
	case max(w.Disk, w.Link) < min(w.CPU, timing.Late):
		return api.Resource_RESOURCE_CPU
	case w.Disk > w.Link:
		return api.Resource_RESOURCE_DISK
	}
	return api.Resource_RESOURCE_LINK
}

// towards is a step of a mean over the last few looks.
func (w Wait) towards(next Wait) Wait {
	return Wait{w.CPU + (next.CPU-w.CPU)/4, w.Disk + (next.Disk-w.Disk)/4, w.Link + (next.Link-w.Link)/4}
}

// WaitOf returns what a beacon says of its sender. Release 0.7 tells of its CPU only by a load that is over 100%.
func WaitOf(b *peerpb.Beacon) Wait {
	us := func(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
	w := Wait{us(b.GetCpuWaitUs()), syncsInWait * us(b.FsyncUs), tripsInWait * us(b.RoundTripUs)}
	if b.CpuWaitUs == nil {
		w.CPU = timing.Late * time.Duration(max(b.LoadPercent, 100)-100) / 100
	}
	return w
}

// Tell puts a wait into a beacon.
func (w Wait) Tell(b *peerpb.Beacon) {
	b.CpuWaitUs = new(uint32(w.CPU.Microseconds()))
	b.FsyncUs, b.RoundTripUs = uint32(w.Disk.Microseconds()/syncsInWait), uint32(w.Link.Microseconds()/tripsInWait)
}

// Disk is the state of the one that holds the node's log.
type Disk struct {
	Full, Failing bool
	// Fsync is a recent average, and Unsynced the age of the oldest write that waits.
	Fsync, Unsynced time.Duration
}

// meter turns observations into waits.
type meter struct {
	held  time.Duration     // a recent peak, which fades
	trips [10]time.Duration // the last ones, newest first
	mean  Wait              // of the waits as they were seen, whatever their cause
}

// longestWait keeps a beacon's figures in range, and lets a mean forget an outage soon.
const longestWait = 2 * timing.Patience

// measure returns the wait at one look. Syncs and round trips also wait for a core, several times each, and that part is left out of them.
func (m *meter) measure(o *Observations) Wait {
	const waitsForCore = 4
	copy(m.trips[1:], m.trips[:])
	if m.trips[0] = 0; len(o.RoundTrips) > 0 {
		// The nearer half, so that one slow or dead peer does not count against this node.
		m.trips[0] = slices.Sorted(maps.Values(o.RoundTrips))[(len(o.RoundTrips)-1)/2]
	}
	m.held = max(min(o.Held, time.Second), m.held*9/10)
	wait := func(less time.Duration) Wait {
		of := func(d, times time.Duration) time.Duration {
			return times * max(min(d, longestWait/times)-less, 0)
		}
		return Wait{min(max(o.Held, o.Queued), longestWait), of(max(o.Disk.Fsync, o.Disk.Unsynced/4), syncsInWait), of(m.trips[0], tripsInWait)}
	}
	m.mean = m.mean.towards(wait(0))
	return wait(waitsForCore * m.held)
}
