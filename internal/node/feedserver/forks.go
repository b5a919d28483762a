package feedserver

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

const startOver = "read from the oldest record, and discard repeats"

// refuse returns a refusal only if the metadata group answers. A node that was given up serves for a moment at each start, and knows no later history.
func (s *Server) refuse(ctx context.Context, refusal error) error {
	_, err := s.leadersTopology(ctx)
	return cmp.Or(err, refusal)
}

// checkCursor refuses one that another history may have given, unless it passes over no record here.
func (f *follower) checkCursor(c *api.Cursor, consumer string) error {
	offset := c.GetOffset()
	if !api.Jumps(0, offset) || api.Jumps(offset, f.feed.Forks().Offset(0)) {
		return nil
	}
	switch top := f.server.cfg.Topology(); {
	case topology.Witnessed(top, consumer, c.History):
		return nil
	case topology.IsForeign(top, uint32(f.number), offset):
		return f.errOtherHistory(offset)
	case top.Shares(offset, c.History):
		return nil
	case c.History == 0:
		return status.Errorf(codes.OutOfRange, "offset %d of shard %d is from after a restore or an accepted loss, and came without the name of its history: "+
			"upgrade the reader, so that it stores that name with its cursors, or "+startOver, offset, f.number)
	}
	return f.errOtherHistory(offset)
}

// checkForked makes readers wait while a restored feed still ends among the cursors that a witness has from another
// history. A batch would give such a cursor the name of this one, and checkCursor would refuse it from then on.
func (f *follower) checkForked() error {
	if end := f.feed.End(); api.Jumps(0, end) && topology.IsForeign(f.server.cfg.Topology(), uint32(f.number), end) {
		return status.Errorf(codes.Unavailable, "node %d has yet to begin the restored offsets of shard %d", f.server.cfg.Node, f.number)
	}
	return nil
}

func (f *follower) errOtherHistory(offset uint64) error {
	return status.Errorf(codes.OutOfRange, "offset %d of shard %d is of a history that a restore or an accepted loss gave up: "+startOver, offset, f.number)
}

// checkHistory refuses a consumer's word that it has handled readings, if it names a history whose readings this cluster does not share.
func (s *Server) checkHistory(ctx context.Context, consumer string, history uint64) error {
	if history == 0 {
		return nil
	}
	if top := s.cfg.Topology(); top.Descends(history) || topology.Witnessed(top, consumer, history) {
		return nil
	}
	return s.refuse(ctx, errWentOn(consumer))
}

func errWentOn(consumer string) error {
	return status.Errorf(codes.InvalidArgument, "%s has gone on in a history that a restore or an accepted loss gave up: start it again", consumer)
}

// checkConfirmed takes a cursor with no history only where no other history's could pass for one of this cluster's.
func (s *Server) checkConfirmed(ctx context.Context, consumer string, c *api.Cursor) error {
	if c.GetHistory() == 0 && api.Jumps(0, c.GetOffset()) && topology.HasRivals(s.cfg.Topology(), c.GetOffset()) {
		return status.Errorf(codes.InvalidArgument, "offset %d of shard %d may be of a restore that this one replaced: upgrade %s, so that it confirms with the name of its history",
			c.GetOffset(), c.GetShard(), consumer)
	}
	if top := s.cfg.Topology(); topology.IsForeign(top, c.GetShard(), c.GetOffset()) && !topology.Witnessed(top, consumer, c.GetHistory()) {
		return errWentOn(consumer)
	}
	return s.checkHistory(ctx, consumer, c.GetHistory())
}

// crossFork moves a follower that is at a fork, or among the records lost there,
// to the first offset after it. It runs for each batch, since a replica that is
// behind learns of a fork late.
func (f *follower) crossFork() (moved bool, err error) {
	forks, was := f.feed.Forks(), f.offset
	position, known := forks.Resume(was)
	if !known {
		return false, f.errOtherHistory(was)
	}
	f.offset = forks.Offset(position)
	return f.offset != was, nil
}

func (f *follower) historyAt(offset uint64) uint64 {
	if !api.Jumps(0, offset) {
		return 0
	}
	return f.server.cfg.Topology().HistoryAt(offset)
}

// earlier returns a batch's earlier cursor, if it has one, and that cursor's history.
func (f *follower) earlier() (cursor *uint64, history uint64) {
	if cursor = f.feed.Forks().Earlier(f.offset); cursor != nil {
		history = f.historyAt(*cursor)
	}
	return cursor, history
}
