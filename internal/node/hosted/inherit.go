package hosted

import (
	"errors"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/store/vfs"
)

// handDown fills a new replica of a child, which does not run yet, within the entry that has sealed this shard.
// It waits for no large write, and the child's first checkpoint makes all durable. After an error
// the child can run all the same: the files that it lacks are mended from its other replicas.
func (s *Shard) handDown(half shard.Half, child *Shard) error {
	err := child.Reset() // a crash may have cut an earlier attempt short
	now := s.env.Process.Now()
	child.state, child.appliedAt = child.attach(half.State(child.Readings, child.Verdicts)), now
	child.budget = s.budget.Half(now, child.state.Range().Of)
	child.renumber()
	first := &summary{totals: child.state.Totals()} // what leaves the parent's totals must show at once
	child.summarizeOverdue(first)
	child.summary.Store(first)
	return errors.Join(err, child.kept.Inherit(s.kept), vfs.Insist(s.env.Process, func() error { return child.inheritArchives(s.env.FS, s.archives) }))
}

// sideBySide is a state's table.Workers.
func (env *env) sideBySide(jobs ...func()) {
	others := loop.NewGroup(env.Process)
	for _, job := range jobs[1:] {
		others.Go(job)
	}
	jobs[0]()
	_ = others.Wait() // they cannot fail
}
