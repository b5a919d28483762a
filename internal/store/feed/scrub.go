package feed

import (
	"errors"
	"time"
)

// Scrub checks the next full segment that was written before a time, so that Mend hears of rot while
// other replicas still have the blocks. After the last it begins again. One goroutine may call it.
func (f *Feed) Scrub(writtenBefore time.Time) {
	first, found := f.nextToScrub(writtenBefore)
	if !found {
		return
	}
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

// nextToScrub begins anywhere, since a pass takes days, and a process may never live so long.
func (f *Feed) nextToScrub(writtenBefore time.Time) (first uint64, found bool) {
	const mostSkipped = 64
	f.mu.Lock()
	oldest, full := f.first, (f.written-f.first)/f.SegmentBlocks
	f.mu.Unlock()
	if full > 0 && !f.scrubbing {
		f.scrubbing, f.scrubbed = true, oldest+f.Process.Uint64()%full*f.SegmentBlocks
	}
	for range min(full, mostSkipped) {
		if first = f.scrubbed; first < oldest || first >= oldest+full*f.SegmentBlocks {
			first = oldest
		}
		f.scrubbed = first + f.SegmentBlocks
		if info, err := f.files.info(first); err != nil || !info.Modified.After(writtenBefore) {
			return first, true
		}
	}
	return 0, false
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
