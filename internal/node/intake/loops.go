package intake

import (
	"bytes"
	"hash/maphash"
	"time"
)

const (
	// A frame may come tolerated times more than loopsPerSecond allows. So the resends of a
	// report whose shard is waiting never make a loop, however long that lasts.
	tolerated, loopsPerSecond = 32, 20
	// remembered is more frames than a packet forwarder reads from its radio for one message.
	remembered = 64
)

var frameSeed = maphash.MakeSeed()

// recentFrames counts the repeats of the last different frames of a station.
type recentFrames struct {
	next    int
	tags    [remembered]byte // the hashes' low bytes, which one instruction compares
	hashes  [remembered]uint32
	repeats [remembered]struct {
		count float64
		at    time.Duration
	}
}

func (f *recentFrames) find(hash uint32) int {
	for at := 0; ; at++ {
		skipped := bytes.IndexByte(f.tags[at:], byte(hash))
		if skipped < 0 {
			return -1
		}
		if at += skipped; f.hashes[at] == hash {
			return at
		}
	}
}

// cost prices a report. A forwarder that loops one message is held to a few a
// second, which slows that station and no other.
func (f *recentFrames) cost(frame []byte, now time.Duration, rate float64) float64 {
	hash := uint32(maphash.Bytes(frameSeed, frame))
	i := f.find(hash)
	if i < 0 {
		i, f.next = f.next, (f.next+1)%remembered
		f.tags[i], f.hashes[i], f.repeats[i].count = byte(hash), hash, 0
	}
	r := &f.repeats[i]
	r.count, r.at = min(max(r.count-(now-r.at).Seconds()*loopsPerSecond, 0)+1, 2*tolerated), now
	if r.count > tolerated {
		return max(1, rate/loopsPerSecond)
	}
	return 1
}
