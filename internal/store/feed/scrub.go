package feed

import (
	"errors"
	"time"
)

// Scrub checks the next full segment that was written before a time, so that Mend hears of rot while
// other replicas still have the blocks. After the last it begins again. One goroutine may call it.
func (f *Feed) Scrub(writtenBefore time.Time) {
	f.mu.Lock()
	first, written := max(f.scrubbed, f.first), f.written
	f.mu.Unlock()
	f.scrubbed = 0
	if first+f.SegmentBlocks > written {
		return
	}
	if info, err := f.files.info(first); err == nil && info.Modified.After(writtenBefore) {
		return
	}
	f.scrubbed = first + f.SegmentBlocks
	reader := f.NewReader()
	for pack := first; pack < f.scrubbed; pack += f.files.packBlocks() {
		if f.files.readPack(pack, func(packHeader, []byte) error { return nil }) == nil {
			continue // its checksums spare the unpacking
		}
		for number := pack; number < pack+f.files.packBlocks(); number++ {
			if _, err := reader.block(number); err != nil { // it has noted any damage
				return
			}
		}
	}
}

// Hole is the records from From up to To, which cannot be read.
type Hole struct{ From, To uint64 }

// Holes returns what the segments that are in doubt lack. A hole at the feed's start is from 0.
func (f *Feed) Holes() (holes []Hole) {
	f.mu.Lock()
	sealed, sealedEnd := f.sealed, f.open.first()
	f.mu.Unlock()
	var number, from uint64
	reader, inHole := f.NewReader(), false
	for _, first := range f.segmentsToMend() {
		// The good blocks on either side tell where a hole lies.
		for number = max(number, first, 1) - 1; number < sealed && (number < first+f.SegmentBlocks || inHole); number++ {
			b, err := reader.sealed(number)
			switch {
			case errors.Is(err, ErrCorrupt):
				inHole = true
			case errors.Is(err, ErrExpired):
			case err != nil:
				return holes
			case inHole:
				holes = append(holes, Hole{from, b.first()})
				fallthrough
			default:
				from, inHole = b.end(), false
			}
		}
	}
	if inHole {
		holes = append(holes, Hole{from, sealedEnd})
	}
	return holes
}
