package space

import "slices"

// FeedSizes are the bytes of one kind of feed, in each of a node's shards.
type FeedSizes struct{ Live, Sealed []uint64 }

// FeedRoom is the bytes that each such feed may keep.
type FeedRoom struct{ Live, Sealed uint64 }

// ShareRetention divides RetentionRoom so that nothing goes while all fits, and then the largest feeds are cut first.
// Sealed shards have the oldest history, so they share only what the live ones leave.
func (d *Disk) ShareRetention(chosen uint64, readings, verdicts FeedSizes) (ofReadings, ofVerdicts FeedRoom) {
	forReadings, forVerdicts := d.RetentionRoom(chosen)
	if forReadings > 0 { // unless the disk is filling, each kind may have what the other leaves
		forReadings = evenLimit(forReadings+forVerdicts, []uint64{readings.total(), verdicts.total()})
		forVerdicts = forReadings
	}
	return readings.share(forReadings), verdicts.share(forVerdicts)
}

func (f FeedSizes) total() (bytes uint64) {
	for _, size := range slices.Concat(f.Live, f.Sealed) {
		bytes += size
	}
	return bytes
}

func (f FeedSizes) share(room uint64) FeedRoom {
	live := evenLimit(room, f.Live)
	for _, size := range f.Live {
		room -= min(size, live)
	}
	return FeedRoom{live, evenLimit(room, f.Sealed)}
}

// evenLimit returns the size to which the largest must be cut for all to fit, or to which it may grow.
func evenLimit(room uint64, sizes []uint64) uint64 {
	for i, size := range slices.Sorted(slices.Values(sizes)) {
		if left := uint64(len(sizes) - i); left == 1 || size > room/left {
			return room / left
		}
		room -= size
	}
	return room
}
