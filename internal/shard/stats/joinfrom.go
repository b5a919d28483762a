package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// JoinFrom is Join for counters that no row has, and of which FirstDelivered gave first and found.
func JoinFrom(as *Accounts, r table.Row, first uint32, found bool, join func()) {
	join()
	if lowest, inWindow := record.Session(as.sessions.Rows.At(r)).LowestDelivered(); found && (!inWindow || first < lowest) {
		as.noteHeardEarlier(r, first)
	}
}
