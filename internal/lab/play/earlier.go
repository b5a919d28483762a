package play

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
)

const (
	// A node limits each station's rate, so it takes many to keep a cluster busy.
	earlierStations = 256
	// earlierBatch is how many meters a station sends for at a time.
	earlierBatch = 512
	// earlierRest stands for the hour or so between a meter's readings. Nodes learn
	// from them in the background.
	earlierRest = 3 * time.Second
	// earlierPatience bounds the wait for a batch's acknowledgements.
	earlierPatience = 2 * time.Minute
)

// sendEarlier gives the newly registered meters their earlier readings, each as one
// clean report, as fast as the cluster takes them. The auditor sees none of this.
func (r *run) sendEarlier(ctx context.Context) error {
	places := r.cast.places()
	if places == 0 || !r.Traffic.hasEarlier {
		return nil
	}
	consumer, leave, err := r.joinAsConsumer(ctx)
	if err != nil {
		return err
	}
	defer leave()
	before, _, err := r.feedEnds(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	var sent atomic.Int64
	group, sending := errgroup.WithContext(ctx)
	confirming, stopConfirming := context.WithCancel(sending)
	group.Go(func() error {
		every(confirming, 5*time.Second, func() {
			if ends, _, err := r.feedEnds(confirming); err == nil {
				_ = consumer.Confirm(confirming, r.consumerName(), ends) // the next one covers it
			}
			r.Logf("Sent %d earlier readings.", sent.Load())
		})
		return nil
	})
	group.Go(func() error {
		defer stopConfirming()
		// A few meters go first, so that the rest meet a service that has learnt their
		// type, as they would in a fleet of any age. The last shows that all are done.
		first := min(places/16, earlierStations*earlierBatch)
		for _, wave := range [][2]int{{0, first}, {first, places - 1}, {places - 1, places}} {
			if err := r.sendWave(sending, wave[0], wave[1], &sent); err != nil {
				return fmt.Errorf("send earlier readings: %w", err)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	res := &r.result
	res.Earlier = sent.Load()
	res.EarlierDelivered, err = r.awaitEarlier(ctx, before)
	res.EarlierSeconds = time.Since(began).Seconds()
	if err != nil {
		return err
	}
	r.Logf("Sent %d earlier readings in %.1f s, and %d were delivered.", res.Earlier, res.EarlierSeconds, res.EarlierDelivered)
	return r.rest(ctx)
}

// rest lets the nodes digest in a few seconds what a real fleet sends in hours.
func (r *run) rest(ctx context.Context) error {
	for giveUp := time.Now().Add(earlierPatience); ; {
		if err := sleepUntil(ctx, time.Now().Add(earlierRest)); err != nil {
			return err
		}
		status, err := r.admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil || !slices.ContainsFunc(status.Nodes, (*api.NodeStatus).GetHistoryIndexing) || time.Now().After(giveUp) {
			return err
		}
		r.Logf("The nodes are still indexing those readings.")
	}
}

// sendWave sends the earlier readings of the cast's members in [from, to).
func (r *run) sendWave(ctx context.Context, from, to int, sent *atomic.Int64) error {
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	own := r.Traffic.Stations // the cluster would miss any other, once the run has begun
	senders := min(earlierStations, len(own))
	for i := range min(senders, (to-from+earlierBatch-1)/earlierBatch) {
		index := own[i*len(own)/senders]
		group.Go(func() error {
			station, err := r.Traffic.dial(ctx, r.Authority, r.servers, index, client.StationOptions{})
			if err != nil {
				return err
			}
			defer station.Close()
			// No run's ids are this high, and the clock keeps them apart from the last wave's.
			c := uploader{station: station, age: r.Traffic.EarlierAge, report: api.Report{Id: uint64(time.Now().UnixMicro())<<8 | uint64(r.Traffic.share.Index)}}
			for {
				at := from + earlierBatch*int(taken.Add(1)-1)
				if at >= to {
					return nil
				}
				c.batch = c.batch[:0]
				for place := at; place < min(at+earlierBatch, to); place++ {
					if m, ok := r.cast.member(place, true); ok {
						c.batch = append(c.batch, m)
					}
				}
				if err := c.send(ctx, sent); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// An uploader takes earlier readings to the cluster through one station.
type uploader struct {
	station *client.Station
	age     func(following int) time.Duration // may be nil
	batch   []member
	report  api.Report
}

// send offers a meter's next reading only once the one before is acknowledged,
// since a refused report may be overtaken.
func (c *uploader) send(ctx context.Context, sent *atomic.Int64) error {
	for turn := 0; ; turn++ {
		var offered int64
		for i := range c.batch {
			if m := &c.batch[i]; turn < len(m.Earlier) {
				if err := c.offer(m, turn); err != nil {
					return err
				}
				offered++
			}
		}
		if offered == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, earlierPatience)
		err := c.station.Flush(ctx)
		cancel()
		if err != nil {
			return err
		}
		sent.Add(offered)
	}
}

func (c *uploader) offer(m *member, turn int) error {
	r := &c.report
	r.Id += maxShares
	r.Frame = m.fleet.AppendFrame(r.Frame[:0], m.EarlierLine(m.meter, m.Earlier[turn]))
	r.FrequencyHz, r.DataRate, r.RssiDbm, r.Tmst = 868_100_000, 7+m.meter%6, -100, uint32(time.Now().UnixMicro())
	r.Crc = sim.Copy{}.RadioCRC(m.fleet.Profile)
	m.fleet.AddCRC(r, sim.Copy{}, r.Frame)
	var heard time.Time
	if c.age != nil {
		heard = time.Now().Add(-c.age(len(m.Earlier) - 1 - turn))
	}
	return c.station.Offer(r, heard)
}

// awaitEarlier waits until no report lacks its verdict, so that none shows in the
// audit. It returns how far the readings feeds have grown, up to what was sent.
func (r *run) awaitEarlier(ctx context.Context, before client.Cursors) (delivered int64, err error) {
	const poll = 200 * time.Millisecond // it also lets every replica that a reader may ask catch up
	for deadline := time.Now().Add(2 * audit.Deadline); ; {
		if err := sleepUntil(ctx, time.Now().Add(poll)); err != nil {
			return 0, err
		}
		ends, settled, err := r.feedEnds(ctx)
		if err != nil || settled || time.Now().After(deadline) {
			for shard, end := range ends {
				delivered += int64(end - before[shard])
			}
			return min(delivered, r.result.Earlier), err
		}
	}
}

// feedEnds gives the end of each shard's readings feed. Settled means that no
// report waits for a verdict, and that the replicas agree.
func (r *run) feedEnds(ctx context.Context) (ends client.Cursors, settled bool, err error) {
	cluster, err := r.admin.GetStatus(ctx, &api.StatusRequest{})
	ends, settled = client.Cursors{}, true
	for _, node := range cluster.GetNodes() {
		for _, replica := range node.Replicas {
			t := replica.Totals
			if t == nil {
				continue // the metadata group
			}
			end := t.ReadingsClean + t.ReadingsRecovered
			other, seen := ends[replica.Group]
			ends[replica.Group], settled = max(end, other), settled && t.Held == 0 && (!seen || other == end)
		}
	}
	return ends, settled, err
}
