package spool

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// longestCount is how long new reports wait, each time that the spool is full, while it reads what earlier runs left.
const longestCount = 2 * time.Second

// read returns a chunk's records, and the chunks of which there is no more to read. With none of those, the read has
// failed and may be tried again. The first read of a chunk adds it to its segment's census.
func (s *Spool) read(g *segment, chunk int) (records []record, done chunks, err error) {
	records, damaged, ends, err := g.load(int64(chunk)*chunkBytes, chunkBytes)
	if errors.Is(err, os.ErrNotExist) {
		s.countVanished(g)
		return nil, allChunks, err
	} else if err != nil {
		return records, 0, err
	}
	this := chunks(1) << chunk
	if g.counted&this == 0 {
		g.census.add(records...)
	}
	bytes := min(g.bytes-int64(chunk)*chunkBytes, chunkBytes)
	if done = this; strings.HasSuffix(g.path, firstSuffix) {
		done, bytes = allChunks, g.bytes
	} else if ends {
		done = allChunks << chunk
	}
	if g.counted |= done; len(records) > 0 {
		s.recordBytes = max((bytes-int64(damaged))/int64(len(records)), 1)
	}
	if damaged == 0 {
		return records, done, nil
	}
	if g.writtenOff&this == 0 {
		s.destroyed, g.writtenOff = s.destroyed+uint64(s.reportsIn(int64(damaged))), g.writtenOff|done
	}
	return records, done, fmt.Errorf("%s: %d bytes are torn or damaged", g.path, damaged)
}

func (s *Spool) countVanished(g *segment) {
	had := g.census.all()
	if g.counted != allChunks {
		had = s.reportsIn(g.bytes)
	}
	if g.writtenOff != allChunks {
		s.destroyed += uint64(max(had-g.settledCount-g.heldCount, 0))
	}
	if g.counted, g.writtenOff, g.vanished = allChunks, allChunks, true; s.appendsTo(g) {
		s.seal()
	}
}

// reportsIn estimates how many there were in so many bytes, which is at least one.
func (s *Spool) reportsIn(bytes int64) int {
	return int(max((bytes+s.recordBytes/2)/s.recordBytes, 1))
}

// Destroyed estimates how many reports it has found to be damaged or gone since the last call.
// An earlier run may have had some of them acknowledged, but nothing shows that.
func (s *Spool) Destroyed() (reports uint64) {
	reports, s.destroyed = s.destroyed, 0
	return reports
}

// countEarlier takes the census of the segments that earlier runs left, as far as it gets in longestCount.
// The newest go first, since thinning begins with the oldest, and so leaves the least worthy reports in those.
func (s *Spool) countEarlier(now time.Time) {
	began := time.Now()
	for _, g := range slices.Backward(s.segments) {
		for g.counted != allChunks && g.rewriting.allows(now) {
			if _, done, _ := s.read(g, (^g.counted).from(0)); done == 0 { // Backlog names the trouble
				g.rewriting.failed(now)
				break
			}
		}
		if time.Since(began) >= longestCount {
			return
		}
	}
}
