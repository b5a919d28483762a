package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// unsyncedDisk is the Env of a replica that only stores entries.
type unsyncedDisk struct {
	Env
	written Position
}

func (d *unsyncedDisk) Write(*Record) Position {
	d.written++
	return d.written
}

func (*unsyncedDisk) Grew() {}

// Random runs do not notice the loss of either rule.
func TestFetchedEntriesCommitAndOverwriteOnlyIfTheirSourceCommittedThem(t *testing.T) {
	c := &Core{opts: Options{ID: 1}, env: new(unsyncedDisk)}
	c.attachParts()
	shared, own, other := EntryID{1, 1}, EntryID{3, 2}, EntryID{2, 2}
	for i, step := range []struct {
		fetched   EntryID
		committed uint64
		want      EntryID
	}{{own, 1, own}, {other, 1, own}, {other, 2, other}} {
		c.fetcher.join(EntryID{}, []*pb.Entry{newEntry(shared, pb.EntryNormal, nil), newEntry(step.fetched, pb.EntryNormal, nil)}, step.committed)
		if c.log.last() != step.want || c.commit != step.committed {
			t.Fatalf("step %d: the log ends at %v, and is committed to %d", i, c.log.last(), c.commit)
		}
	}
}
