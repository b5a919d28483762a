package forward

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// twiceRestored is a store that has one reading from each of two restores' gaps. Its counter is the number of the restore.
type twiceRestored struct {
	StoreConn
	began [2]time.Time
	asked []uint32
	fails uint32 // the gap that it cannot list
}

func (s *twiceRestored) Had(_ context.Context, gap RestoreGap, visit func(uint64, uint32)) error {
	restore := uint32(gap.From(0))
	if s.asked = append(s.asked, restore); restore == s.fails {
		return errors.New("the connection broke")
	}
	visit(7, restore)
	return nil
}

func newTwiceRestored(apart time.Duration) (*twiceRestored, *repeatFilter) {
	first := time.Unix(1_800_000_000, 0)
	s, top := &twiceRestored{began: [2]time.Time{first, first.Add(apart)}}, new(api.Topology)
	for i, began := range s.began {
		number := uint64(i + 1)
		top.Recoveries = append(top.Recoveries, &api.Recovery{
			Name: number, Recalls: true, BeganUnix: began.Unix(), BackupUnix: began.Add(-time.Hour).Unix(), BackupEnds: []uint64{number},
		})
	}
	return s, &repeatFilter{topology: func(context.Context) (*api.Topology, error) { return top, nil }, log: slog.New(slog.DiscardHandler), conn: s}
}

// inDoubt returns a reading that was heard shortly before one of the restores.
func (s *twiceRestored) inDoubt(restore, fcnt uint32) *api.Reading {
	return &api.Reading{Session: 7, Fcnt: fcnt, InDoubt: true, TimeUnixMs: s.began[restore-1].Add(-time.Minute).UnixMilli()}
}

func (f *repeatFilter) passes(t *testing.T, r *api.Reading) bool {
	t.Helper()
	batch := &api.ReadingBatch{History: 2, Readings: []*api.Reading{r}}
	if err := f.apply(t.Context(), []*api.ReadingBatch{batch}); err != nil {
		t.Fatal(err)
	}
	return !batch.Readings[0].Erased
}

// A cluster may be opened days after its restore, and a station may answer it later still.
func TestAStoreGetsNoRepeatFromBeforeAnEarlierRestoreHoweverOldThatIs(t *testing.T) {
	for _, apart := range []time.Duration{3 * time.Hour, 50 * time.Hour, 365 * 24 * time.Hour} {
		for _, guessed := range []bool{false, true} {
			store, filter := newTwiceRestored(apart)
			old := store.inDoubt(1, 1)
			if guessed {
				old = store.inDoubt(2, 1)
				old.TimeUncertain = true
			}
			for _, had := range []*api.Reading{store.inDoubt(2, 2), old, store.inDoubt(2, 2)} {
				if filter.passes(t, had) {
					t.Errorf("with restores %v apart, the store gets this again: %v", apart, had)
				}
			}
			if !filter.passes(t, store.inDoubt(1, 3)) {
				t.Errorf("with restores %v apart, the store misses a reading that it lacks", apart)
			}
			if slices.Sort(store.asked); !slices.Equal(store.asked, []uint32{1, 2}) {
				t.Errorf("with restores %v apart, it has listed the gaps %v", apart, store.asked)
			}
		}
	}
}

func TestAnOldRestoresGapIsNotReadBackWithoutNeed(t *testing.T) {
	store, filter := newTwiceRestored(365 * 24 * time.Hour)
	if !filter.passes(t, store.inDoubt(2, 3)) || !slices.Equal(store.asked, []uint32{2}) {
		t.Errorf("the store has listed the gaps %v", store.asked)
	}
}

func TestAReadingWaitsWhileAnOldRestoresGapCannotBeRead(t *testing.T) {
	store, filter := newTwiceRestored(50 * time.Hour)
	store.fails = 1
	if filter.apply(t.Context(), []*api.ReadingBatch{{History: 2, Readings: []*api.Reading{store.inDoubt(1, 1)}}}) == nil {
		t.Error("the reading goes on to the store")
	}
}
