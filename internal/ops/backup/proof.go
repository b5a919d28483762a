package backup

import (
	"errors"
	"fmt"

	"fernmoor.example/reweave/internal/node/hosted"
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

// checkNameless fails if a witness with no name lacks a reading that another has. The nodes cannot tell
// which stream is its forwarder's, and a forwarder that records no name gets no reading that any witness has.
func (r *restorer) checkNameless() error {
	for i, w := range r.witnesses.All {
		if w.Consumer() != "" || !r.recovery.Recalls {
			continue
		}
		cursors := w.Place().Cursors
		for other, ends := range r.rowsEnd {
			for number, end := range ends {
				if end > max(cursors[number], r.rowsEnd[i][number]) {
					return fmt.Errorf("%s is behind %s, and its forwarder, of release 0.5 or earlier, would never get the difference. "+
						"Leave it out, and upgrade that forwarder before it reaches the restored cluster: it then skips the readings that it has", w, r.witnesses.All[other])
				}
			}
		}
	}
	return nil
}
