package topology

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// The levels of formats that a cluster may have. Whatever needs one names it, since
// a cluster stays at its level, under later releases too, until its operator raises it.
const (
	Second = 2 + iota
	Third
	Fourth

	// Level is the newest that this release knows. A cluster takes it up when
	// its operator makes the upgrade final, and no earlier release can follow it then.
	Level = Fourth
	// LastLevel is the newest that the last release knows.
	LastLevel = Third
)

// lackedBelow lists, for operators, what is wrong below each level.
var lackedBelow = [Level + 1][]string{
	Third: {
		"The profile full cannot be used, and a meter that sends lean is not read while it is registered as spread, or the other way round.",
		"Frames that are kept for late keys can still be lost when imports overlap, an EUI is corrected or a meter is removed.",
		"If only a device's AppSKey changes, sync names it, but its frames are still decrypted with the old key.",
		"Readings carry no fingerprint of their AppSKey, and what relays pass on is not decrypted.",
		"Meters' keys are stored in the clear, and no meter can be erased.",
		"If a node is lost just as another returns, the shards wait until that one has caught up.",
		"Meters cannot be given an interval, so the readings of one that has stopped are not counted as missing.",
	},
	Fourth: {
		"A frame from a station's backlog can be called too old after 128 readings, and a replaced session ends after a day even if it is in use.",
		"The frames of a suspended session wait for the operator even when its second key follows, and a pending session misses changes of its meter's settings.",
		"Erasing a meter that was removed and added again can miss the reports at its oldest addresses.",
		"A meter goes on delivering when sync finds another device with its address and network key.",
		"A device that is disabled for over three days loses the settings that no rule of sync gives.",
		"After a restore or an accepted loss, a subscription whose registration was lost gets its readings again.",
		"A node's failure lets a subscription run another 4,096 readings ahead, and a name whose registration failed part way can still be used.",
		"A kept frame can expire before it is tried although its keys came in time, and one that is moved to free room waits its 72 hours anew.",
	},
}

// AwaitingFinal lists what is wrong in a cluster of some level until its upgrade is final.
func AwaitingFinal(level uint32) []string { return slices.Concat(lackedBelow[min(level, Level)+1:]...) }

// LevelOf returns the level of formats that a cluster writes. No release since the second level writes the first.
func LevelOf(t *api.Topology) uint32 { return max(t.GetLevel(), Second) }

// CheckLevel says why this release cannot serve a cluster of some level, if it cannot.
func CheckLevel(level uint32) error {
	if level > Level {
		return fmt.Errorf("this release is too old for its cluster, which has taken up formats of level %d: it reads up to level %d, so install a newer one", level, Level)
	}
	return nil
}

// Raise returns the topology at a level, or t itself if it has reached that.
func Raise(t *api.Topology, level uint32) *api.Topology {
	if t.Level >= level {
		return t
	}
	next := proto.CloneOf(t)
	next.Level = level
	next.Version++
	return next
}

// CheckRaise says why a cluster cannot take up a level, if it cannot. Every node that
// may still come back must answer, since a silent one may run the last release.
func CheckRaise(cluster *api.ClusterStatus, level uint32) error {
	for _, node := range cluster.Nodes {
		switch {
		case node.Error != "":
			return fmt.Errorf("node %d does not answer, so its release is unknown: start it, or replace it", node.Id)
		case node.Level < level:
			return fmt.Errorf("node %d reads formats only up to level %d: upgrade it first", node.Id, node.Level)
		}
	}
	return nil
}
