package hosted

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// positions are a place in each of a shard's two feeds of history.
type positions struct{ Readings, Verdicts uint64 }

// milestone says that the records before some positions were stored by a time on the shard's clock.
type milestone struct {
	Clock time.Duration
	Ends  positions
}

// ages tells how long ago a shard's records were stored. It goes by the shard's own clock, which
// no node's time of day affects, and which never runs faster than real time. So a record is at least as old as it seems.
// The milestones are in order of time, one for each step in which a record was stored.
//
// They end a checkpoint or a snapshot, where a release that does not know them stops reading. Little-endian:
//
//	| version (1) | count (4) | count times: clock in nanoseconds (8), readings (8), verdicts (8) |
//
// An image without them counts all its records as new.
type ages []milestone

const agesVersion = 1

// ageStep is how much later than it should a record may expire.
func ageStep(retention time.Duration) time.Duration { return max(retention/200, time.Second) }

// note takes in the feeds' ends after an entry.
func (a *ages) note(now milestone, step time.Duration) {
	var last milestone
	if len(*a) > 0 {
		last = (*a)[len(*a)-1]
	}
	switch {
	case now.Ends == last.Ends:
	case len(*a) > 0 && now.Clock/step == last.Clock/step:
		(*a)[len(*a)-1] = now
	default:
		*a = append(*a, now)
	}
}

func (a ages) countBy(clock time.Duration) int {
	return sort.Search(len(a), func(i int) bool { return a[i].Clock > clock })
}

// storedBy returns the ends of what had been stored by a time.
func (a ages) storedBy(clock time.Duration) positions {
	if n := a.countBy(clock); n > 0 {
		return a[n-1].Ends
	}
	return positions{}
}

// forget drops the milestones that no question about this time or a later one needs.
func (a *ages) forget(clock time.Duration) { *a = slices.Delete(*a, 0, max(0, a.countBy(clock)-1)) }

type agesHeader struct {
	Version uint8
	Count   uint32
}

func (a ages) write(w io.Writer) error {
	if len(a) == 0 {
		return nil
	}
	if err := binary.Write(w, binary.LittleEndian, agesHeader{agesVersion, uint32(len(a))}); err != nil {
		return err
	}
	return binary.Write(w, binary.LittleEndian, a)
}

func (a *ages) read(r io.Reader) error {
	var head agesHeader
	*a = nil
	switch err := binary.Read(r, binary.LittleEndian, &head); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	case head.Version != agesVersion:
		return fmt.Errorf("%w: the ages of a shard's records have format version %d, and this release reads %d", errors.ErrUnsupported, head.Version, agesVersion)
	}
	for range head.Count {
		var m milestone
		if err := binary.Read(r, binary.LittleEndian, &m); err != nil {
			return err
		}
		*a = append(*a, m)
	}
	return nil
}

// noteAges must follow each change of the feeds' ends.
func (s *Shard) noteAges() {
	s.ages.note(milestone{s.state.Clock(), positions{s.Readings.End(), s.Verdicts.End()}}, ageStep(s.env.Retention))
}

// A feed is deleted in whole segments, which a quiet shard might take years to fill. So
// all replicas end theirs at the first entry of each half day, each shard at a minute of its own.
const endSegmentsEvery = 12 * time.Hour

func (s *Shard) halfDay(clock time.Duration) time.Duration {
	return (clock + time.Duration(s.number)*time.Minute) / endSegmentsEvery
}

// endsSegments takes a state after an entry, and its clock before.
func (s *Shard) endsSegments(state *shard.State, before time.Duration) bool {
	return s.halfDay(before) != s.halfDay(state.Clock())
}

func (s *Shard) endSegments(before time.Duration) {
	if s.endsSegments(s.state, before) {
		s.Readings.EndSegment()
		s.Verdicts.EndSegment()
		s.kept.EndSegment()
	}
}

// ExpiredBy returns a time of day before which all the history that has passed its age was stored.
func ExpiredBy(s *Shard) time.Time { return s.env.Process.Wall().Add(-s.env.Retention) }

// unexpired returns where history begins, as of the last entry.
func (s *Shard) unexpired() positions { return s.ages.storedBy(s.state.Clock() - s.env.Retention) }

// expire stops serving the history that has passed its age. Its files go a step
// later, so that a consumer which has just begun at the oldest record is not overtaken.
func (s *Shard) expire(now *summary) {
	quiet, step := now.at-s.appliedAt, ageStep(s.env.Retention)
	limit := s.state.Clock() + quiet - s.env.Retention
	expired := s.ages.storedBy(limit)
	floors := s.state.Erased().Floors
	s.Readings.Expire(max(min(expired.Readings, now.needed), floors.Readings))
	s.Verdicts.Expire(max(expired.Verdicts, floors.Verdicts))
	now.deletable = s.ages.storedBy(limit - step)
	if len(s.ages) > 0 {
		last, clock := s.ages[len(s.ages)-1].Clock, s.state.Clock()
		now.clockUnsaved = quiet > step && last > clock-s.env.Retention-step || quiet > time.Hour && s.halfDay(last) == s.halfDay(clock)
	}
	now.clockUnsaved = now.clockUnsaved || quiet > time.Hour && (s.state.Erased().Len() > 0 || shard.Cold(s.state).Unspilled())
	s.ages.forget(limit - step)
}

// windClocks has the leader of a quiet shard put the time in its log, while records are waiting to
// expire or for their segment to end, erasures to be forgotten, or cold records to be archived.
// A shard's clock is that of its last entry, so each restart would otherwise set it back.
func windClocks(ctx context.Context, set *Set) {
	env := set.env
	loop.Every(ctx, env.Process, min(ageStep(env.Retention), time.Hour), func() {
		for _, s := range set.Shards() {
			if s.summary.Load().clockUnsaved && s.Replica.Status().Leading {
				_, err := env.Router.Execute(ctx, s.number, &commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
				env.Logger.Debug("noted the time in a quiet shard", "shard", s.number, "error", err)
			}
		}
	})
}
