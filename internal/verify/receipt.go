package verify

import "fernmoor.example/reweave/frame"

// A Receipt shows that one of a plain frame's failed trials has been paid for. It is kept with the frame, so that
// no later leader pays for it again. It fits any other trial once in 32,768 times, and 0 fits none.
type Receipt uint16

func receiptFor(f Frame, g guess) Receipt { return Receipt(secretOf(f, g)>>48) | 1 }

// matchedTwice stands in for one. Such a frame is not believed after one of its meters has been removed, since all the
// frames that matched only that meter have been delivered, and none of them has paid for a trial with the other.
const matchedTwice Receipt = 2

// secretOf returns a number for a trial that only the network key can foretell.
func secretOf(f Frame, g guess) uint64 {
	var space [frame.MaxSize + len(frame.Key{})]byte
	return fingerprint(append(append(space[:0], f.Meters[g.meter].Session.NwkSKey[:]...), f.Data...), uint64(g.fcnt), 0)
}
