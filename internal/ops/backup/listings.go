package backup

import (
	"hash/maphash"
	"slices"

	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// listings mends what a backup tears. A put lists a session in its meter's home shard, and then stores it in its own.
// If the home was copied before the put and the other after it, the session is live but unlisted, and no command could end it.
// Shards are restored in the order in which they were copied, so only the listings of shards that are yet to come need be remembered.
type listings struct {
	seed    maphash.Seed
	awaited map[uint32][]uint64 // hashes of sessions, by the shard that stores them
}

func (l listings) hash(ref *commandpb.SessionRef) uint64 {
	return maphash.Comparable(l.seed, [2]uint64{ref.DevEui, uint64(ref.DevAddr)<<32 | uint64(ref.ShortId)})
}

// endUnlisted ends a shard's sessions that an earlier shard does not list, as if their puts had come after the backup.
func (r *restorer) endUnlisted(state shard.Restoring, number uint32) {
	listed := r.listings.awaited[number]
	delete(r.listings.awaited, number)
	slices.Sort(listed)
	var unlisted []*commandpb.SessionRef
	for ref := range state.LiveSessions() {
		if _, found := slices.BinarySearch(listed, r.listings.hash(ref)); !found && r.shards.Home(ref.DevEui) < int(number) {
			unlisted, r.Torn = append(unlisted, ref), append(r.Torn, ref.DevEui)
		}
	}
	state.End(unlisted)
	for ref := range state.Listings() {
		if own := r.shardOf(ref.DevAddr); own > number {
			r.listings.awaited[own] = append(r.listings.awaited[own], r.listings.hash(ref))
		}
	}
}
