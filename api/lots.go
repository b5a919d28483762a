package api

// Lots is how many lots there are.
const Lots = 256

// A Lot decides which reports an overloaded cluster takes. Every station that heard a transmission draws
// the same one, so its copies reach the cluster together or wait together. Otherwise the
// cluster would get lone damaged copies, and search for frames whose clean copies sit in a queue.
type Lot uint8

// LotOf takes the middle byte of a frame, which must not be empty. That byte is encrypted,
// so no meter is favoured, and a single byte is seldom damaged.
func LotOf(frame []byte) Lot { return Lot(frame[len(frame)/2]) }

// IsClosed reports whether l is among the highest lots, of which a Receipt says that so many are closed.
func (l Lot) IsClosed(closedLots uint32) bool { return Lots-uint32(l) <= closedLots }
