package hosted

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// remaking applies a shard's entries a second time, from its last checkpoint, to a state of its own. It takes as much memory as
// receiving a snapshot does, and changes nothing but the feeds' damaged blocks.
type remaking struct {
	shard                    *Shard
	readings, verdicts, kept *feed.Remaker
}

// remake mends what no other replica has given, as far as it follows the last checkpoint. It reports whether it has stored any of that.
func (m *mender) remake() (some bool, err error) {
	s, began := m.shard, m.shard.env.Process.Now()
	if began < m.nextRemake || !s.Readings.Remakeable() && !s.Verdicts.Remakeable() && !s.kept.Remakeable() {
		return false, nil
	}
	r := remaking{s, s.Readings.NewRemaker(), s.Verdicts.NewRemaker(), s.kept.NewRemaker()}
	if err = s.Replica.Retrace(r.follow); errors.Is(err, replica.ErrBusy) {
		return false, nil
	} else if vfs.Damaged(err) {
		s.Replica.SaveAgain(err)
	}
	err = errors.Join(err, r.readings.Finish(), r.verdicts.Finish(), r.kept.Finish())
	now := s.env.Process.Now()
	const patience = 3 // the next attempt is seldom any luckier
	m.nextRemake = now + patience*(now-began)
	return err == nil, err
}

func (r remaking) follow(checkpoint io.Reader, entries iter.Seq2[[]byte, error]) error {
	state := shard.New(r.shard.env.Format, r.readings, r.verdicts)
	state.SetLimits(r.shard.env.Limits)
	state.SetWorkers(r.shard.env.sideBySide)
	state.KeepIn(r.kept)
	state.ArchiveInto(archivedAlready{})
	if checkpoint != nil {
		if err := r.load(state, checkpoint); err != nil {
			return err
		}
	}
	for entry, err := range entries {
		if err != nil {
			return fmt.Errorf("reading the log: %w", err)
		}
		before := state.Clock()
		if err := state.Follow(entry); err != nil {
			return err
		}
		if r.shard.endsSegments(state, before) {
			r.readings.EndSegment()
			r.verdicts.EndSegment()
			r.kept.EndSegment()
		}
	}
	return nil
}

// load reads a shardImage as far as its last feed.
func (r remaking) load(state *shard.State, checkpoint io.Reader) error {
	env := r.shard.env
	tables := tablefile.New(env.FS, env.tablesDir(r.shard.number))
	tables.Keys = env.Keys
	return inOrder(
		func() error { return r.readings.Load(checkpoint) },
		func() error { return r.verdicts.Load(checkpoint) },
		func() error { return state.Load(checkpoint, tables) },
		onlyIf(state.HasKept, func() error { return r.kept.Load(checkpoint) }))
}

// archivedAlready drops tombstones. The shard's own archive has those since the last checkpoint in memory.
type archivedAlready struct{}

func (archivedAlready) Add([]archive.Record) {}

// unbackedAlerts leaves out the groups with no leader, of which the status tells already.
func unbackedAlerts(set *Set) []string {
	const longerThanAGapLasts = time.Minute
	var numbers []int
	for h := range set.All() {
		if h.Replica.UnbackedFor() > longerThanAGapLasts && h.Replica.Status().Leader != 0 {
			numbers = append(numbers, h.number)
		}
	}
	if numbers == nil {
		return nil
	}
	return []string{fmt.Sprintf("Too few replicas have applied the newest entries of groups %v, so this node keeps its whole log, which will fill the disk. "+
		"Bring back the nodes that are down, or mend whatever keeps the others from taking their snapshots.", numbers)}
}
