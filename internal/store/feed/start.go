package feed

import (
	"errors"
	"fmt"
)

// Nothing on disk says where a feed should begin, since Trim must work without writing. So a lost
// oldest file looks like a trimmed one, and only the other replicas can tell the difference.

// startState is how sure a feed is that it has lost nothing before its oldest file.
type startState uint8

const (
	startSure startState = iota
	startUnasked
	// startUnanswered serves what there is, rather than wait for a replica that is away.
	startUnanswered
)

var errStartInDoubt = errors.New("this replica has yet to ask the others whether it has lost its oldest records")

// Extend fetches the segment before the oldest, for a feed that has lost its start. It goes on past
// segments whose first block nobody gives, since the earlier ones may be whole, and leaves them to Mend.
func (f *Feed) Extend(fetch Fetch) (err error) {
	resets := f.resets.Load()
	f.mu.Lock()
	oldest := f.first
	f.extending++
	f.mu.Unlock()
	first, damaged := oldest, []uint64(nil)
	for begins := false; !begins; first -= f.SegmentBlocks {
		if err = ErrExpired; first > 0 {
			err = f.mendSegment(first-f.SegmentBlocks, resets, fetch)
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			break
		}
		if err != nil {
			damaged = append(damaged, first-f.SegmentBlocks)
		}
		begins = err == nil || f.files.read(first-f.SegmentBlocks, new(window)) == nil
	}
	answered := err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrExpired)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.extending--; answered && f.first == oldest && f.resets.Load() == resets {
		f.first = first
		for _, start := range damaged {
			f.toMend[start] = unmended
		}
	}
	return err
}

// Regain fetches one segment of the history that the feed may have lost at its start: what the others have, has not
// expired, and fits in so many bytes. It reports whether one came. Once there is no more, it looks again only after a Load.
func (f *Feed) Regain(room func() uint64, fetch Fetch) (fetched bool, err error) {
	if !f.StartInDoubt() {
		return false, nil
	}
	next := startSure
	oldest, err := f.Oldest()
	if err == nil && oldest > f.expired.Load() && f.Bytes()+f.SegmentBlocks*blockBytes <= room() {
		if err = f.Extend(fetch); err == nil {
			return true, nil
		}
	}
	if errors.Is(err, ErrExpired) {
		err = nil
	} else if err != nil {
		next, err = startUnanswered, fmt.Errorf("looking for older records: %w", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.start = next
	return false, err
}

// StartInDoubt reports whether Regain has work.
func (f *Feed) StartInDoubt() bool { return f.startState() != startSure }

func (f *Feed) startState() startState {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.start
}
