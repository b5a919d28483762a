package admin

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// mostAhead is how far a caller's clock may be from the node's.
const mostAhead = time.Minute

// settleTime checks the time of a removal or an erasure, and brings it back to now if the caller's clock is a little ahead.
// Stations send a restored cluster what they had heard on both sides of the first one. With today's time, a removal
// would lose the meter's last readings, and an erasure those of the next customer. So a cluster that is shut asks for the time.
func settleTime(r *api.RemoveMetersRequest, top *api.Topology, now time.Time) error {
	recall, restore := topology.Recall(top)
	switch at := time.UnixMilli(r.AtUnixMs); {
	case r.AtUnixMs == 0 && restore != nil && !restore.Finished && !r.KeepSettings:
		return status.Error(codes.FailedPrecondition, "nothing was changed, since a restored cluster must know when this was first done: give --at the time that the admin log has, or 'now' if it is new")
	case r.AtUnixMs == 0:
		return nil
	case restore == nil || r.KeepSettings:
		return status.Error(codes.InvalidArgument, "a time is only for a removal or an erasure after a restore: leave it out")
	case at.Unix() < int64(recall.SinceS):
		return status.Errorf(codes.InvalidArgument, "the backup is of %s, so it already has what was done at %s: check that time and its zone",
			time.Unix(restore.BackupUnix, 0).UTC().Format(time.RFC3339), at.UTC().Format(time.RFC3339))
	case at.After(now.Add(mostAhead)):
		return status.Errorf(codes.InvalidArgument, "%s is in the future: check that time and its zone", at.UTC().Format(time.RFC3339))
	}
	r.AtUnixMs = min(r.AtUnixMs, now.UnixMilli())
	return nil
}

// dateDisabling gives the time of its backup to a restored cluster's disabling, until it is open. That is the earliest at which a device
// counts as disabled. With today's time the stations would bring all that the lost cluster withheld.
func dateDisabling(r *api.RemoveMetersRequest, top *api.Topology) {
	if _, restore := topology.Recall(top); r.KeepSettings && restore != nil && !restore.Finished {
		r.AtUnixMs = 1000 * restore.BackupUnix
	}
}

// settleErasure is settleTime for an erasure, which may also be repeated after an accepted loss. The shards may have what a meter has
// sent since it returned, and the erasure must spare that. So may those of a cluster that is still shut, since a backup's time is that of its start.
func settleErasure(r *api.RemoveMetersRequest, top *api.Topology, now time.Time) (sparesLater bool, _ error) {
	_, restore := topology.Recall(top)
	if r.AtUnixMs == 0 || len(top.Recoveries) == 0 {
		return false, settleTime(r, top, now)
	}
	at, last := time.UnixMilli(r.AtUnixMs), top.Recoveries[len(top.Recoveries)-1]
	if last.BackupUnix != 0 || r.KeepSettings {
		if err := settleTime(r, top, now); err != nil {
			return false, err
		} else if last == restore && !restore.Finished {
			return r.AtUnixMs <= topology.HeardUntilMs(last), nil
		}
	}
	switch undone := r.AtUnixMs <= topology.HeardUntilMs(last); {
	case !undone && now.Sub(at).Abs() <= mostAhead: // 'now', by the caller's clock
		r.AtUnixMs = 0
		return false, nil
	case !undone:
		return false, status.Errorf(codes.InvalidArgument, "nothing has been undone since %s, so there is nothing of %s to repeat: check that time and its zone, or give 'now' for a new erasure",
			time.Unix(last.BeganUnix, 0).UTC().Format(time.RFC3339), at.UTC().Format(time.RFC3339))
	}
	r.AtUnixMs = min(r.AtUnixMs, now.UnixMilli())
	return true, nil
}
