// Package spool keeps a station's reports on disk until they are acknowledged.
//
// Invariants:
//  1. Append has handed its record to the kernel when it returns, so it
//     survives the death of the process.
//  2. A segment is deleted only when each of its reports is settled or damaged.
//     An error in reading it shows no damage. Settling writes nothing; after a
//     restart, a surviving segment is offered again whole, which is harmless.
//     Compacting one drops only what is settled or damaged.
//  3. Only the run that made a segment appends to it, and never after a failed
//     write, so nothing is ever written behind a torn record.
//
// While the uplink works, a segment is deleted before the kernel has cause to
// write its data to flash. Only reports that linger are synced.
package spool

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"fernmoor.example/reweave/api"
)

const (
	segmentBytes = 128 << 10
	blockBytes   = 4 << 10 // what even a tiny file takes of a disk
	// segmentLife and lingering together stay well under the 30 s for which
	// Linux keeps dirty pages in memory.
	segmentLife = 15 * time.Second
	lingering   = 5 * time.Second
	// A segment rests for longer after each failed read, so that files which always fail leave turns for the others.
	longestRest = 10 * time.Minute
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

// Handle is all that the caller need keep of an entry, to Settle, Park or Defer it once.
type Handle struct {
	id       uint64
	seg      *segment // nil if the report is not on disk
	backlog  bool     // it is from Backlog
	deferred bool
}

// WasDeferred reports whether the entry is from a segment that has had a turn already.
func (h Handle) WasDeferred() bool { return h.deferred }

type segment struct {
	number uint64
	path   string
	bytes  int64
	shift  time.Duration // what its times lack, since the wall clock has jumped
	// It is known to have so many records, and those at firstID plus each set bit are settled.
	records, settledCount int
	settled               big.Int
	// held counts entries that the caller has, and heldBacklog those of them from Backlog. The other
	// unsettled reports are parked: those at firstID plus each set bit, and if unread, all after the first `read`.
	held, heldBacklog int
	unread            bool
	read              int
	parked            big.Int
	firstID           uint64

	deferredAt  time.Time     // zero unless it waits behind the others
	readAt      time.Time     // after a failed read, when to try again
	rest        time.Duration // after the next one
	compactAt   time.Time     // these two are the same for compacting
	compactRest time.Duration

	made     time.Time // zero if an earlier run made it
	progress bool      // some report in it has been settled
	dirty    time.Time // since when it has had unsynced records, or zero
}

func (g *segment) hasParked() bool { return g.unread || g.parked.Sign() != 0 }

// isIn reports whether a report's bit is set.
func (g *segment) isIn(set *big.Int, id uint64) bool {
	return id-g.firstID < segmentBytes && set.Bit(int(id-g.firstID)) == 1
}

// lingers reports whether a report in it has missed its prompt answer.
func (g *segment) lingers() bool { return g.hasParked() || g.heldBacklog > 0 }

// Spool is a directory of segments. It is not safe for concurrent use.
type Spool struct {
	dir         string
	limit, used int64
	lock        *flock.Flock
	opened      time.Time
	jumped      time.Duration // the wall clock, since then
	segments    []*segment    // oldest first
	active      *os.File      // the last segment, or nil
	nextSegment uint64
	boot        Boot
	firstOfBoot uint64 // the first segment that was made in it
	clock       clockState
}

// Open takes over dir, which is to hold at most limit bytes.
func Open(dir string, limit int64, now time.Time) (*Spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	s := &Spool{dir: dir, limit: limit, opened: now, lock: flock.New(filepath.Join(dir, "lock"))}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("%w: another agent is using the spool in %s", ErrNotOurs, dir)
	}
	if err := s.inherit(); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.firstOfBoot = s.nextSegment
	return s, nil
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
		if suffix != segmentSuffix {
			return fmt.Errorf("%w: %s is in the format of a later version of reweave", ErrNotOurs, path)
		}
		// A file that gives errors counts as a full one, and Backlog reports it.
		g := &segment{number: number, path: path, bytes: segmentBytes + recordHeader + maxReportBytes, unread: true}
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

func longer(rest time.Duration) time.Duration { return min(2*rest+time.Second, longestRest) }

func onDisk(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

// Used is the disk space that the segments take.
func (s *Spool) Used() int64 { return s.used }

// Append stores a report, whose id must be above those before it. The handle is
// good even with an error: the report is then only in memory.
func (s *Spool) Append(report *api.Report, now time.Time) (Handle, error) {
	if s.active != nil && report.Id-s.segments[len(s.segments)-1].firstID >= segmentBytes {
		s.seal() // its bit would be too far off
	}
	g, err := s.write(report, now)
	if err != nil {
		s.seal()
		return Handle{}, err
	}
	g.held++
	g.records++
	if g.bytes >= segmentBytes {
		s.seal()
	}
	return Handle{id: report.Id, seg: g}, nil
}

func (s *Spool) write(report *api.Report, now time.Time) (*segment, error) {
	g := &segment{number: s.nextSegment, path: filepath.Join(s.dir, fmt.Sprintf("%016x%s", s.nextSegment, segmentSuffix)), firstID: report.Id, made: now}
	if s.active != nil {
		g = s.segments[len(s.segments)-1]
	}
	b := record{s.unixMs(now.Add(-g.shift)), report}.appendTo(nil)
	growth := onDisk(g.bytes+int64(len(b))) - onDisk(g.bytes)
	if s.used+growth > s.limit {
		return nil, ErrFull
	}
	if s.active == nil {
		s.nextSegment++
		s.tag(g)
		file, err := os.OpenFile(g.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		s.active, s.segments = file, append(s.segments, g)
	}
	s.used, g.bytes = s.used+growth, g.bytes+int64(len(b))
	if g.dirty.IsZero() {
		g.dirty = now
	}
	_, err := s.active.Write(b)
	return g, err
}

// seal ends appending to the last segment.
func (s *Spool) seal() {
	if s.active != nil {
		s.active.Close() // every write has been checked, and Sync reopens the file
		s.active = nil
	}
}

func (h Handle) release() {
	h.seg.held--
	if h.backlog {
		h.seg.heldBacklog--
	}
}

// Settle says that a report needs no more sending.
func (s *Spool) Settle(e Handle) {
	g := e.seg
	if g == nil {
		return
	}
	e.release()
	g.progress = true
	if index := e.id - g.firstID; index < segmentBytes {
		g.settled.SetBit(&g.settled, int(index), 1)
		g.settledCount++
	}
}

// Park takes back an entry, for Backlog to return later. It gives false if the
// report is not on disk, and so is lost.
func (s *Spool) Park(e Handle) bool {
	g := e.seg
	if g == nil {
		return false
	}
	e.release()
	if index := e.id - g.firstID; index < segmentBytes {
		g.parked.SetBit(&g.parked, int(index), 1)
	} else { // Append writes no such file, but one may be inherited
		g.unread, g.read = true, 0
	}
	return true
}

// Defer parks an entry from Backlog, and puts its segment behind all the others.
func (s *Spool) Defer(e Handle, now time.Time) {
	s.Park(e)
	e.seg.deferredAt = now
}

// HasBacklog reports whether any report is parked.
func (s *Spool) HasBacklog() bool { return slices.ContainsFunc(s.segments, (*segment).hasParked) }

// nextInLine is the oldest segment with parked reports, or else the one that was deferred first.
func (s *Spool) nextInLine(now time.Time) (next *segment) {
	for _, g := range s.segments {
		dated := !s.clock.unread || !g.made.IsZero()
		if g.hasParked() && dated && !now.Before(g.readAt) && (next == nil || g.deferredAt.Before(next.deferredAt)) {
			next = g
		}
	}
	return next
}

// Backlog returns the parked reports of the segment that is next in line. An
// error names what could not be read, and may come with entries. What a failed
// read did not reach stays parked.
func (s *Spool) Backlog(now time.Time) ([]Entry, error) {
	g := s.nextInLine(now)
	if g == nil {
		return nil, nil
	}
	data, err := os.ReadFile(g.path)
	records, damaged := scan(data)
	if g.made.IsZero() && g.held == 0 && g.parked.Sign() == 0 && len(records) > 0 {
		g.firstID, g.settled = records[0].report.Id, big.Int{}
	}
	var entries []Entry
	for i, r := range records {
		parked := g.isIn(&g.parked, r.report.Id)
		if parked {
			g.parked.SetBit(&g.parked, int(r.report.Id-g.firstID), 0)
		}
		if parked || g.unread && i >= g.read {
			heard, exact := s.heardAt(g, r.heardUnixMs)
			entries = append(entries, Entry{r.report, heard, !exact, Handle{r.report.Id, g, true, !g.deferredAt.IsZero()}})
		}
	}
	g.held, g.heldBacklog, g.read = g.held+len(entries), g.heldBacklog+len(entries), max(g.read, len(records))
	g.records = max(g.records, len(records))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		g.readAt, g.rest = now.Add(g.rest), longer(g.rest)
		return entries, err
	}
	g.unread, g.parked, g.deferredAt, g.rest = false, big.Int{}, time.Time{}, 0
	if err == nil && damaged > 0 {
		err = fmt.Errorf("%s: %d bytes are torn or damaged", g.path, damaged)
	}
	return entries, err
}

// heardAt puts a stored time on the monotonic clock. Within one boot that is
// exact. Across a reboot only the wall clock is left, and a gateway's may have
// been unset on either side, so the time is a guess. It follows that clock only
// where it says that the report is backlog, and no older than 2^32 ms (49.7 days):
// a wrong clock must never pass an old report off as live.
func (s *Spool) heardAt(g *segment, unixMs int64) (_ time.Time, exact bool) {
	ageMs := s.unixMs(s.opened.Add(-g.shift)) - unixMs
	exact = !g.made.IsZero() || g.number >= s.firstOfBoot && ageMs >= 0
	if !exact && (ageMs <= api.BacklogAfterMs || ageMs >= 1<<32) {
		ageMs = api.BacklogAfterMs + 1
	}
	return s.opened.Add(-time.Duration(ageMs) * time.Millisecond), exact
}

// Tidy deletes the segments that are done with, and returns the paths that the
// caller should now Sync. Call it at least once a second.
func (s *Spool) Tidy(now time.Time) (toSync []string, err error) {
	// With no uplink a segment grows to its full size, to waste no blocks.
	if last := len(s.segments) - 1; s.active != nil && s.segments[last].progress && now.Sub(s.segments[last].made) >= segmentLife {
		s.seal()
	}
	kept := s.segments[:0]
	for i, g := range s.segments {
		switch appending := s.active != nil && i == len(s.segments)-1; {
		case g.held == 0 && !g.hasParked() && !appending:
			if failed := os.Remove(g.path); !errors.Is(failed, os.ErrNotExist) {
				err = errors.Join(err, failed)
			}
			s.used -= onDisk(g.bytes)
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
