package leader

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

// The frames of a new range cannot be told from other networks' until its first meter is registered. To refuse them would
// fill every spool, so they are dropped once none of three rules has room. Together those leave the fleet half.
//
//  1. Any frame is kept within a quarter of the room.
//  2. Each range may take a fifth of what is left of three eighths, so that busy networks do not shut out another range.
//  3. Lookalikes have an eighth of their own, so that a network does not shut out the fleet's frames under its own prefix.
//     Each cell of addresses may take a fifth of what is left of that, so that a few busy senders do not fill it.

// othersPart is that of the first rule, as one in so many.
const othersPart = 4

// roomOutsideFleet returns the limit within which such a frame may be kept, and whether that is by the third rule.
func (k *keeper) roomOutsideFleet(r record.Report) (limit uint64, asLookalike bool) {
	const timesItsOwn = 4
	store, addr, size := k.shard.Kept, k.addrOf(r), kept.SizeOf(r)
	lookalikes, inCell := kept.LookalikeBytes(store, addr)
	if limit = k.KeptRoom/othersPart + lookalikes; k.fits(limit, r.Station(), size) {
		return limit, false
	}
	if store.Bytes()+timesItsOwn*(kept.BytesInRange(store, addr)+k.unapplied+size) <= k.KeptRoom/8*3+lookalikes {
		return k.KeptRoom, false
	}
	// The fleet's own frames go before them.
	if k.isLookalike(r) && lookalikes+timesItsOwn*(inCell+k.unapplied+size) <= k.KeptRoom/8 && store.Bytes() <= k.KeptRoom/2 {
		return k.KeptRoom, true
	}
	return 0, false
}

// isLookalike reports whether an intact frame has a form that the fleet sends. Few of another network's have.
func (k *keeper) isLookalike(r record.Report) bool {
	if k.Lengths == nil || !k.level().Has(levels.RoomForLookalikes) {
		return false
	}
	const micLen = 4
	data := r.Frame()
	return !k.layoutOf(r).HasOnlyMIC() || slices.Contains(k.Lengths(), len(data)-frame.PlainHeaderLen(data)-micLen)
}
