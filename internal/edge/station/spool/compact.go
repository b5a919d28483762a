package spool

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// compact rewrites one segment without its settled reports, once room is getting short.
// Otherwise a few refused reports in each would fill the spool with acknowledged ones.
func (s *Spool) compact(now time.Time) error {
	if s.used <= s.limit/2 {
		return nil
	}
	i := slices.IndexFunc(s.segments, func(g *segment) bool {
		return 2*g.settledCount > g.census.all() && g.counted == allChunks && g != s.draining && !s.appendsTo(g) && g.canShrink(now)
	})
	if i < 0 {
		return nil
	}
	return s.rewrite(s.segments[i], doubtful, now)
}

func (g *segment) canShrink(now time.Time) bool {
	return g.bytes > pageBytes && g.rewriting.allows(now)
}

// thin makes room in a full spool, at the cost of the least worthy reports of one segment. To spare the flash,
// it takes no segment of which those are under an eighth.
func (s *Spool) thin(now time.Time) error {
	if now.Before(s.thinAt) {
		return nil
	}
	s.thinnedFrom = max(s.thinnedFrom, s.used)
	s.countEarlier(now)
	for range 2 {
		for bar := range worths {
			for _, g := range s.segments {
				enough := g.counted == allChunks && 8*(g.settledCount+g.census.below(bar)) > g.census.all()
				if enough && !s.appendsTo(g) && g.canShrink(now) {
					err := s.rewrite(g, bar, now)
					if err != nil { // as on a disk that others have filled
						s.thinAt = now.Add(segmentLife)
					}
					return err
				}
			}
		}
		s.seal()
	}
	s.thinAt = now.Add(time.Second)
	return nil
}

// rewrite drops a segment's settled reports, and gives up the parked ones that are worth less than bar.
// If those are any, it also gives up all repeats of a frame.
func (s *Spool) rewrite(g *segment, bar worth, now time.Time) error {
	g.rewriting.failed(now) // until it has gained something
	var (
		writer      chunkWriter
		rest        []byte
		found, kept census
		givenUp     uint64
		frames      = map[uint64]bool{}
	)
	for offset, ends := int64(0), false; !ends; offset += chunkBytes {
		records, _, last, err := g.load(offset, chunkBytes)
		if ends = last; err != nil {
			return err
		}
		found.add(records...)
		for _, r := range records {
			switch frame := xxhash.Sum64(r.report.Frame) + uint64(r.report.Crc); {
			case g.settled.has(r.report.Id):
			case !g.held.has(r.report.Id) && (worthOf(r.report) < bar || frames[frame]):
				givenUp++
			default:
				if rest, err = writer.append(rest, r); err != nil {
					return err
				}
				if kept.add(r); bar > doubtful {
					frames[frame] = true
				}
			}
		}
	}
	if found.all() < g.census.all() { // the next read may give them all
		return nil
	}
	if g.census, g.counted = found, allChunks; onDisk(int64(len(rest))) >= onDisk(g.bytes) {
		return nil
	}
	if err := g.replace(s.segmentPath(g.number), rest); err != nil {
		return err
	}
	s.used, s.givenUp = s.used+onDisk(int64(len(rest)))-onDisk(g.bytes), s.givenUp+givenUp
	g.bytes, g.census, g.settled, g.settledCount, g.rewritten, g.cursor, g.rewriting = int64(len(rest)), kept, idSet{}, 0, true, 0, backoff{}
	g.writtenOff = 0
	if allDeferred := g.due == g.deferred; g.hasParked() {
		if g.due, g.deferred = allChunks, 0; allDeferred {
			g.deferred = allChunks
		}
	}
	return nil
}

// replace gives a segment new content, under a new path if it was of the first format.
func (g *segment) replace(path string, content []byte) error {
	if err := replace(path, content, true); err != nil || path == g.path {
		return err
	}
	if err := Sync([]string{filepath.Dir(path)}); err != nil {
		return err
	}
	if err := os.Remove(g.path); err != nil {
		return err
	}
	g.path = path
	return nil
}

// replace leaves a file with its old content or its new. If durable, that holds even after a power cut.
func replace(path string, content []byte, durable bool) error {
	draft := filepath.Join(filepath.Dir(path), "draft") // one name, so that crashes leave at most one behind
	err := os.WriteFile(draft, content, 0o600)
	if err == nil && durable {
		err = Sync([]string{draft})
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, path)
}
