package play

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// awaitEarlierPasses returns once no second pass can give a reading that the auditor cannot work out, and would call wrong.
func (r *run) awaitEarlierPasses(ctx context.Context) error {
	if r.knowsEarlier {
		return nil
	}
	owed, err := r.awaitPasses(ctx, 15*time.Minute, "an earlier run's", hasUnexplained)
	if err == nil && owed > 0 {
		return errors.New("the cluster still owes second passes; run again once `reweave status` shows none")
	}
	return err
}

// hasOthersMeters reports whether the cluster has sessions that no run has registered. The totals lag, so it must come before this run stores any.
func (r *run) hasOthersMeters(ctx context.Context) (bool, error) {
	status, err := r.admin.GetStatus(ctx, &api.StatusRequest{})
	if err != nil {
		return false, err
	}
	inShard := map[uint32]int{}
	for _, node := range status.Nodes {
		for _, replica := range node.Replicas {
			inShard[replica.Group] = max(inShard[replica.Group], int(replica.GetTotals().GetSessions()))
		}
	}
	others := -r.cast.roster.meters
	for _, sessions := range inShard {
		others += sessions
	}
	for _, eui := range []uint64{rosterEUI, rosterEUI + 1} {
		info, err := r.admin.GetMeter(ctx, eui)
		if err != nil {
			return false, err
		}
		others -= len(info.Sessions)
	}
	return others > 0, nil
}

// awaitImportsPasses keeps an import's sweep out of the CPU that the run measures. Busy nodes put that off until the
// earlier readings are in, and it then reads all of their verdicts, which is a tenth of a short run. A tiny import's is not worth a wait.
func (r *run) awaitImportsPasses(ctx context.Context) error {
	const tinyImport = 50_000
	if r.Passes == 0 || r.result.Registered <= tinyImport || !r.StartAt.IsZero() {
		return nil
	}
	_, err := r.awaitPasses(ctx, max(r.Passes, time.Minute), "the new meters'", func(*api.NodeStatus) bool { return true })
	return err
}

// auditPasses keeps the feeds open for the readings that second passes give of this run's reports.
func (r *run) auditPasses(ctx context.Context, stations *stations, live liveFeeds) error {
	began := time.Now()
	owed, err := r.awaitPasses(ctx, r.Passes, "this run's", hasUnexplained)
	if r.result.SecondPassesOwed, r.result.SecondPassesSeconds = owed, time.Since(began).Seconds(); owed > 0 || err != nil { // a fault may hide the nodes
		r.Logf("Some second passes may not be done, and their later readings are not audited.")
	}
	if time.Since(began) < askEvery {
		return nil
	}
	_, err = r.drain(ctx, stations, live)
	return err
}

const askEvery = 250 * time.Millisecond

func hasUnexplained(node *api.NodeStatus) bool {
	return slices.ContainsFunc(node.Replicas, func(replica *api.ReplicaStatus) bool {
		return slices.ContainsFunc(replica.GetTotals().GetUnrecoverable(), func(reports uint64) bool { return reports > 0 })
	})
}

// awaitPasses returns how many are owed once its patience is over. They count only if they matter to some node.
func (r *run) awaitPasses(ctx context.Context, patience time.Duration, whose string, matter func(*api.NodeStatus) bool) (owed uint32, _ error) {
	const tellEvery = 30 * time.Second
	for began, told := time.Now(), (time.Time{}); ; owed = 0 {
		status, err := r.admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil || !slices.ContainsFunc(status.Nodes, matter) {
			return 0, err
		}
		for _, node := range status.Nodes {
			owed += node.GetSecondPass().GetOwed()
		}
		if owed == 0 || time.Since(began) >= patience {
			return owed, nil
		}
		if time.Since(told) >= tellEvery {
			told = time.Now()
			r.Logf("The cluster is still searching %s reports again.", whose)
		}
		if err := sleepUntil(ctx, time.Now().Add(askEvery)); err != nil {
			return owed, err
		}
	}
}
