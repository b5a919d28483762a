package feedserver

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// crossFork moves a follower that is at a fork, or among the records lost there,
// to the first offset after it. It runs for each batch, since a replica that is
// behind learns of a fork late.
func (f *follower) crossFork() (moved bool, err error) {
	forks, was := f.feed.Forks(), f.offset
	position, known := forks.Resume(was)
	if !known {
		return false, status.Errorf(codes.OutOfRange,
			"offset %d of shard %d is of a history that was given up with accept-loss: read from the oldest, and discard repeats", was, f.number)
	}
	f.offset = forks.Offset(position)
	return f.offset != was, nil
}
