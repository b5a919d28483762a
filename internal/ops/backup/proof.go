package backup

import (
	"errors"
	"fmt"

	"fernmoor.example/reweave/internal/server/hosted"
)

// These checks refuse a restore after which a witness would lack readings for good. AcceptRepeats waives none, since it accepts no loss.

var errWitnessBehind = errors.New("it ends before this backup begins")

// checkReach fails if a witness's next reading of a shard is older than all that the backup holds. No station sends those again.
func (r *restorer) checkReach(w Witness, replica hosted.RestoredShard, number uint32) error {
	cursors := w.Place().Cursors
	if _, begun := cursors[uint32(r.shards.Lineage(int(number))[0])]; !begun {
		return nil // its forwarder will go by its rows. Otherwise it reads a child that it has no cursor for from the start.
	}
	forks, _ := replica.State().Forks()
	next, known := forks.Resume(cursors[number])
	if !known || next >= replica.State().Needed() { // firstOwed judges a cursor of another history
		return nil
	}
	oldest, err := replica.Oldest()
	if err != nil || next >= oldest {
		return err
	}
	return fmt.Errorf("%s lacks %d readings that nothing would bring, since %w. "+
		"Restore a backup from before its last reading. If it is out of use, or you accept that gap, leave it out", w, oldest-next, errWitnessBehind)
}
