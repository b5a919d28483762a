package main

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/sim"
)

// counts are the figures of `reweave report` that a run checks.
type counts struct {
	RetriesHeard uint64 `json:"retries_heard"`
	RetriesSaved uint64 `json:"retries_saved"`
	LateAnswers  uint64 `json:"late_answers"`
}

func tally(ctx context.Context, admin *client.Client) (*api.Tally, error) {
	accounts, err := admin.GetAccounts(ctx, &api.AccountsRequest{})
	sum := new(api.Tally)
	for _, day := range accounts.GetDays() {
		sum.Add(day.Tally)
	}
	return sum, err
}

func reported(ctx context.Context, admin *client.Client, before *api.Tally) (counts, error) {
	const savedWithin = 11 * time.Second
	loop.Sleep(ctx, loop.System, savedWithin)
	t, err := tally(ctx, admin)
	return counts{t.RetriesHeard - before.RetriesHeard, t.RetriesSaved - before.RetriesSaved, t.LateAnswers - before.LateAnswers}, err
}

// retries says what became of each repeat that a meter sent.
type retries struct {
	Needed    uint64 `json:"needed"`    // no earlier transmission gave the reading
	Unmatched uint64 `json:"unmatched"` // every copy is damaged, and the reading's shard matched none
	Ambiguous uint64 `json:"ambiguous"` // it kept the channel and only other stations heard it, as with a copy that lags
	Heard     uint64 `json:"heard"`
}

func (sum *retries) add(r *reading) {
	gave := slices.IndexFunc(r.attempts, func(a *attempt) bool { return a.gaveReading })
	if gave < 0 {
		gave = len(r.attempts) - 1
	}
	sum.Needed += uint64(gave)
	channel, stations := r.attempts[gave].frequencyHz, r.attempts[gave].matchedAt
	for _, a := range r.attempts[gave+1:] {
		switch {
		case len(a.matchedAt) == 0:
			sum.Unmatched++
		case a.frequencyHz == channel && !slices.ContainsFunc(a.matchedAt, func(s uint64) bool { return slices.Contains(stations, s) }):
			sum.Ambiguous++
			stations = slices.Concat(stations, a.matchedAt)
		default:
			sum.Heard++
			channel, stations = a.frequencyHz, a.matchedAt
		}
	}
}

// feedEnds are the ends of both feeds before a run.
type feedEnds struct{ readings, verdicts client.Cursors }

func findFeedEnds(ctx context.Context, admin *client.Client) (feedEnds, error) {
	ends, newest := feedEnds{client.Cursors{}, client.Cursors{}}, client.ReadOptions{Start: client.Newest, ToEnd: true}
	return ends, cmp.Or(
		admin.ReadReadings(ctx, newest, func(b *api.ReadingBatch) error { ends.readings[b.Shard] = b.NextOffset; return nil }),
		admin.ReadVerdicts(ctx, newest, func(b *api.VerdictBatch) error { ends.verdicts[b.Shard] = b.NextOffset; return nil }))
}

// trace learns from the feeds which copies gave a reading, and which were matched to one.
// Only the meters say which transmission a copy is of, since that is what the cluster has to guess.
func (m *meters) trace(ctx context.Context, admin *client.Client, shards *shardmap.Map, from feedEnds) error {
	mark := func(shard uint32, devEUI uint64, fcnt uint32, station uint64, report *api.Report, set func(*attempt)) {
		meter, _ := m.fleet.Meter(frame.EUI64(devEUI))
		visit(&m.byID, sim.ReadingID{Meter: meter, FCnt: fcnt}, func(r *reading) {
			if a, _ := r.find(station, report.Tmst); a != nil && shards.OfAddr(r.addr.NwkAddr()) == int(shard) {
				set(a)
			}
		})
	}
	return cmp.Or(
		admin.ReadReadings(ctx, client.ReadOptions{Cursors: from.readings, ToEnd: true}, func(b *api.ReadingBatch) error {
			for _, r := range b.Readings {
				for _, heard := range r.Receptions {
					mark(b.Shard, r.DevEui, r.Fcnt, heard.Station, heard.Report, func(a *attempt) { a.gaveReading, a.matchedAt = true, append(a.matchedAt, heard.Station) })
				}
			}
			return nil
		}),
		admin.ReadVerdicts(ctx, client.ReadOptions{Cursors: from.verdicts, ToEnd: true}, func(b *api.VerdictBatch) error {
			for _, v := range b.Verdicts {
				if v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE {
					mark(b.Shard, v.DevEui, v.Fcnt, v.Station, v.Report, func(a *attempt) { a.matchedAt = append(a.matchedAt, v.Station) })
				}
			}
			return nil
		}))
}
