package kept

import (
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// owing returns a store with two frames at address 7, whose keys came in time for only the second.
func owing() *Store {
	s := New()
	s.PrepareSplit(parentRange)
	s.Add(7, reportOf(1), 0)
	s.Add(7, reportOf(2), 3*time.Hour)
	s.SessionChanged((7 | Changed | Put).OwedFrom(For + 2*time.Hour))
	return s
}

func TestKeysStayOwedATryAcrossARestartAndASplit(t *testing.T) {
	restarted, children := New(), [2]*Store{New(), New()}
	restarted.ReadHead(&codec.Cursor{Data: owing().AppendHead(nil)})
	owing().Split(table.Division{}, 0, bytes.Clone, children[0], children[1])
	for i, s := range []*Store{owing(), restarted, children[SideOf(parentRange, 7)]} {
		if s.Expire(10 * For); s.Waits(0) || !s.Waits(1) || s.DueAt(0) != 7|Changed|Put {
			t.Errorf("store %d, before the try: %+v", i, s.Counts())
		}
		s.MarkDue(8)
		s.Tried(1)
		if s.Expire(10 * For); s.Waits(1) {
			t.Errorf("store %d holds its frame for another address's sake", i)
		}
	}
}

func TestAnAddressThatIsAlwaysDueHoldsFramesForSixteenTries(t *testing.T) {
	s, tries := owing(), uint64(0)
	for s.Waits(1) && tries < 100 {
		tries++
		s.MarkDue(7 | InHand)
		s.Tried(tries)
		s.Expire(10 * For)
	}
	if tries != 16 {
		t.Errorf("it had %d", tries)
	}
}
