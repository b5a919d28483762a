// Package spool keeps a station's reports on disk until they are acknowledged.
//
// Invariants:
//  1. Append has handed its record to the kernel when it returns, so it
//     survives the death of the process.
//  2. A segment is deleted only when each of its reports is settled or damaged.
//     An error in reading it shows no damage. Settling writes nothing; after a
//     restart, a surviving segment is offered again whole, which is harmless.
//     Rewriting one drops only what is settled or damaged, unless the spool is
//     full. It then gives up parked reports too, and counts each.
//  3. Only the run that made a segment appends to it, and never after a failed
//     write, so nothing is ever written behind a torn record.
//
// While the uplink works, a segment is deleted before the kernel has cause to
// write its data to flash. Only reports that linger are synced.
package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"fernmoor.example/reweave/api"
)

const (
	// segmentLife and lingering together stay well under the 30 s for which
	// Linux keeps dirty pages in memory.
	segmentLife = 15 * time.Second
	lingering   = 5 * time.Second
	// maxSegments bounds the memory, when a trickle of refused reports leaves a tiny segment each.
	maxSegments = 48 << 10
)

var (
	// ErrFull means that the spool has reached its limit.
	ErrFull = errors.New("the spool is full")
	// ErrNotOurs means that Open must not take the directory, however sound its disk.
	ErrNotOurs = errors.New("this agent cannot take the spool")
)

// Entry is a report that the caller holds.
type Entry struct {
	Report *api.Report
	Heard  time.Time // on this process's monotonic clock
	// Uncertain says that Heard is only a guess.
	Uncertain bool
	Handle
}

// Spool is a directory of segments. It is not safe for concurrent use.
type Spool struct {
	dir         string
	limit, used int64
	lock        *flock.Flock
	lookedAt    time.Time // for the file that it appends to
	opened      time.Time
	jumped      time.Duration // the wall clock, since then
	segments    []*segment    // oldest first
	active      *os.File      // the last segment, or nil
	writer      chunkWriter   // the active segment's
	draining    *segment      // which Backlog read last
	thinAt      time.Time     // before which there is nothing to give up
	thinnedFrom int64         // the size at which it gave up reports, less the segments deleted since
	givenUp     uint64
	destroyed   uint64
	recordBytes int64 // the mean in the chunk that was read last
	// This run has appended so many reports, and written so many bytes for them.
	appended, written int64
	nextSegment       uint64
	boot              Boot
	firstOfBoot       uint64 // the first segment that was made in it
	clock             clockState
	lineage           uint64
	failing           bool
}

// Open takes over dir, which is to hold at most limit bytes.
func Open(dir string, limit int64, now time.Time) (*Spool, error) {
	lock, err := takeDir(dir)
	if err != nil {
		return nil, err
	}
	s := &Spool{dir: dir, limit: limit, opened: now, recordBytes: UsualReportBytes, lock: lock, lineage: rand.Uint64() | 1}
	if err := s.inherit(); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.firstOfBoot = s.nextSegment
	s.SetLimit(limit)
	return s, nil
}

// takeDir makes a spool's directory if need be, and locks it.
func takeDir(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("%w: another agent is using the spool in %s", ErrNotOurs, dir)
	}
	return lock, err
}

// retakeDir is for a directory that someone has emptied or deleted, with its lock and its clock's file.
func (s *Spool) retakeDir() error {
	if _, err := os.Stat(s.lock.Path()); !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	lock, err := takeDir(s.dir)
	if err != nil {
		return err
	}
	lock, s.lock, s.clock.unsaved = s.lock, lock, true
	_ = lock.Close() // its file has gone
	return nil
}

func (s *Spool) inherit() error {
	files, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		path, suffix := filepath.Join(s.dir, file.Name()), filepath.Ext(file.Name())
		number, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), suffix), 16, 64)
		if err != nil || !strings.HasPrefix(suffix, ".spool") {
			continue
		}
		if suffix != segmentSuffix && suffix != firstSuffix {
			return fmt.Errorf("%w: %s is in the format of a later version of reweave", ErrNotOurs, path)
		}
		// A file that gives errors counts as a usual one, and Backlog reports it.
		g := &segment{number: number, path: path, bytes: leastSegmentBytes, due: allChunks}
		if info, err := file.Info(); err == nil {
			g.bytes = info.Size()
			if s.opened.Sub(info.ModTime()).Abs() < time.Minute {
				g.dirty = s.opened // a run that was killed has not synced it
			}
		}
		s.segments = append(s.segments, g)
		s.used += onDisk(g.bytes)
		s.nextSegment = number + 1
	}
	return nil
}

func onDisk(bytes int64) int64 { return (bytes + pageBytes - 1) / pageBytes * pageBytes }

func (s *Spool) segmentPath(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

// Dir is the directory, whose lock covers the caller's own files in it too.
func (s *Spool) Dir() string { return s.dir }

// Used is the disk space that the segments take.
func (s *Spool) Used() int64 { return s.used }

// Claimed is Used, and the room that it has given up reports for and has yet to fill.
func (s *Spool) Claimed() int64 { return max(s.used, s.thinnedFrom) }

// Limit is the most that they may take.
func (s *Spool) Limit() int64 { return s.limit }

// SetLimit changes that. It gives up nothing to get below a lower one. So it
// leaves the room that thinning has made, or each new report would thin another segment.
func (s *Spool) SetLimit(bytes int64) { s.limit = max(bytes, s.Claimed()) }

// GivenUp returns how many stored reports have made room for others since the last call.
func (s *Spool) GivenUp() (reports uint64) {
	reports, s.givenUp = s.givenUp, 0
	return reports
}

// Append stores a report, whose id must be above those before it. The handle is
// good even with an error: the report is then only in memory.
func (s *Spool) Append(report *api.Report, now time.Time) (Handle, error) {
	if s.active != nil && report.Id-s.segments[len(s.segments)-1].firstID >= idSpan {
		s.seal()
	}
	g, err := s.write(report, now)
	if errors.Is(err, ErrFull) && len(s.segments) < maxSegments {
		if err = s.thin(now); err == nil {
			g, err = s.write(report, now)
		}
	}
	if s.failing = err != nil && !errors.Is(err, ErrFull); err != nil {
		s.seal()
		return Handle{}, err
	}
	g.census[worthOf(report)]++
	if g.bytes >= min(max(s.used/256, leastSegmentBytes), mostSegmentBytes)/pageBytes*pageBytes-usualRecordBytes {
		s.seal() // before it begins another page
	}
	return Handle{id: report.Id, seg: g, chunk: uint8((g.bytes - 1) / chunkBytes)}.hold(), nil
}

// UsualReportBytes is what a report with a reading of 40 takes, and usualRecordBytes is more than most do.
const UsualReportBytes, usualRecordBytes = 70, 100

// BytesPerReport is the mean of those that this run has stored, or 0.
func (s *Spool) BytesPerReport() float64 { return float64(s.written) / float64(max(s.appended, 1)) }

func (s *Spool) write(report *api.Report, now time.Time) (*segment, error) {
	var g *segment
	writer := s.writer
	if s.active != nil {
		g = s.segments[len(s.segments)-1]
	} else {
		g, writer = &segment{number: s.nextSegment, path: s.segmentPath(s.nextSegment), firstID: report.Id, counted: allChunks, made: now}, chunkWriter{}
	}
	b, err := writer.append(make([]byte, 0, usualRecordBytes), record{s.unixMs(now.Add(-g.shift)), report})
	if err != nil {
		return nil, err
	}
	growth := onDisk(g.bytes+int64(len(b))) - onDisk(g.bytes)
	if s.used+growth > s.limit || s.active == nil && len(s.segments) >= maxSegments {
		return nil, ErrFull
	}
	if s.active == nil {
		if err := s.retakeDir(); err != nil {
			return nil, err
		}
		s.nextSegment++
		s.tag(g)
		file, err := os.OpenFile(g.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		s.active, s.segments = file, append(s.segments, g)
	}
	s.used, g.bytes, s.writer = s.used+growth, g.bytes+int64(len(b)), writer
	s.written, s.appended = s.written+int64(len(b)), s.appended+1
	if g.dirty.IsZero() {
		g.dirty = now
	}
	if _, err = s.active.Write(b); err != nil { // the caller counts this report, if it is lost
		g.writtenOff |= 1 << ((g.bytes - 1) / chunkBytes)
	}
	return g, err
}

// Failing reports whether the disk has refused the last report that was appended.
func (s *Spool) Failing() bool { return s.failing }

func (s *Spool) appendsTo(g *segment) bool {
	return s.active != nil && g == s.segments[len(s.segments)-1]
}

// seal ends appending to the last segment.
func (s *Spool) seal() {
	if s.active != nil {
		s.active.Close() // every write has been checked, and Sync reopens the file
		s.active = nil
	}
}

// Tidy deletes the segments that are done with, and returns the paths that the
// caller should now Sync. Call it at least once a second.
func (s *Spool) Tidy(now time.Time) (toSync []string, err error) {
	// With no uplink a segment grows to its full size, to waste no blocks.
	if last := len(s.segments) - 1; s.active != nil && s.segments[last].progress && now.Sub(s.segments[last].made) >= segmentLife {
		s.seal()
	}
	if last := len(s.segments) - 1; s.active != nil && now.Sub(s.lookedAt).Abs() >= time.Second {
		s.lookedAt = now
		if _, gone := os.Stat(s.segments[last].path); errors.Is(gone, os.ErrNotExist) { // writes to the open file would go on succeeding
			s.countVanished(s.segments[last])
		}
	}
	kept := s.segments[:0]
	for _, g := range s.segments {
		switch {
		case g.heldCount == 0 && !g.hasParked() && !s.appendsTo(g):
			if failed := os.Remove(g.path); !errors.Is(failed, os.ErrNotExist) {
				err = errors.Join(err, failed)
			}
			s.used, s.thinnedFrom = s.used-onDisk(g.bytes), max(s.thinnedFrom-onDisk(g.bytes), 0)
			continue
		case g.lingers() && !g.dirty.IsZero() && now.Sub(g.dirty) >= lingering:
			g.dirty = time.Time{}
			toSync = append(toSync, g.path)
		}
		kept = append(kept, g)
	}
	clear(s.segments[len(kept):])
	s.segments = kept
	if len(toSync) > 0 {
		toSync = append(toSync, s.dir)
	}
	return toSync, errors.Join(err, s.retryClock(now), s.compact(now))
}

// Sync makes the paths from Tidy survive a power cut. It can take long on
// flash, and may run beside the spool's methods.
func Sync(paths []string) error {
	var failed error
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if !errors.Is(err, os.ErrNotExist) {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// Close syncs what is unsettled and gives up the directory.
func (s *Spool) Close(now time.Time) error {
	s.seal()
	toSync, err := s.Tidy(now)
	for _, g := range s.segments {
		if !g.dirty.IsZero() {
			toSync = append(toSync, g.path)
		}
	}
	return errors.Join(err, Sync(append(toSync, s.dir)), s.lock.Close())
}
