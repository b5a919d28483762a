//go:build faults && linux

package faults

import (
	"context"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/pki"
)

// requireStormUndisturbed checks that the ordinary stations noticed nothing.
func (r *rig) requireStormUndisturbed() {
	r.Helper()
	if refusals := refusalsOf(r.storm...); len(refusals) > 0 {
		r.Errorf("other stations were refused: %v", refusals)
	}
	r.awaitService(audit.Deadline)
}

// TestFloodingStation has a station that heeds no refusal send for ten seconds,
// as fast as it is answered. It uses the bare API.
func TestFloodingStation(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(r *rig, looped heard) heard{
		"looping": func(_ *rig, looped heard) heard { return looped },
		"noise": func(r *rig, looped heard) heard {
			return heard{profile: looped.profile, frame: r.randomBytes(len(looped.frame))}
		},
		"damaged": func(r *rig, looped heard) heard { return looped.ruined(r, 20, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, setup{portable: true}, func(r *rig) {
				m := r.newMeter(r.fleet.Profile, 1)
				looped := m.send(1)
				s := &station{rig: r, eui: play.StationEUI(1 << 20), refusals: map[api.RefusalReason]int{}}
				ctx, cancel := context.WithTimeout(r.ctx, patience)
				defer cancel()
				stream, err := api.NewStationClient(r.shuffled()[0].dial(pki.StationIdentity(s.eui))).Offer(ctx)
				r.must(err)
				offered, acked, unanswered := 0, 0, 0
				for end := time.Now().Add(audit.Deadline); time.Now().Before(end) || unanswered > 0; {
					for ; unanswered < 4*api.MaxBatchReports && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
						batch := new(api.ReportBatch)
						for range api.MaxBatchReports {
							h := next(r, looped)
							report := h.report()
							report.Id = s.lastID.Add(1)
							r.history.Offered(time.Now(), s.eui, report, h.origin)
							batch.Reports = append(batch.Reports, report)
						}
						r.must(stream.Send(batch))
						offered, unanswered = offered+api.MaxBatchReports, unanswered+api.MaxBatchReports
					}
					receipt, err := stream.Recv()
					r.must(err)
					for _, id := range receipt.Acked {
						r.history.Acked(time.Now(), s.eui, id)
					}
					acked, unanswered = acked+len(receipt.Acked), unanswered-len(receipt.Acked)
					for _, refusal := range receipt.Refused {
						s.refused(refusal)
						r.shed.Add(int64(len(refusal.Ids)))
						unanswered -= len(refusal.Ids)
					}
				}
				r.note("the flood offered %d reports: %d acknowledged, refused %v", offered, acked, refusalsOf(s))
				if refusalsOf(s)[api.RefusalReason_REFUSAL_REASON_STATION_LIMIT] == 0 {
					r.Error("the station was not slowed")
				}
				r.requireStormUndisturbed()
				r.wantVerdict(clean, r.handStation().hear(looped))
				m.wantDelivered(1)
			})
		})
	}
}

// TestBacklogFlush has a station come back with six hours of its meters' frames,
// whose newest have been delivered through another station already.
func TestBacklogFlush(t *testing.T) {
	run(t, setup{turn: prompt}, func(r *rig) {
		const frames = 24
		meters := make([]*meter, 1000)
		for i := range meters {
			meters[i] = r.unregisteredMeter(r.fleet.Profile)
		}
		r.register(1, meters...)
		live, back := r.handStation(), r.handStation()
		for _, m := range meters {
			live.hear(m.send(frames + 1))
		}
		r.must(live.client.Flush(r.ctx))
		from := time.Now()
		for fcnt := uint32(1); fcnt <= frames; fcnt++ {
			for _, m := range meters {
				h := m.send(fcnt)
				back.offerAged(h.report(), h.origin, time.Duration(frames+1-fcnt)*15*time.Minute)
			}
			// The flushing station's own live traffic must not wait behind its backlog.
			start := time.Now()
			r.wantVerdict(clean, back.hear(meters[fcnt].send(frames+2)))
			if time.Since(start) > failoverTarget {
				r.Errorf("a live report waited %v behind backlog", time.Since(start))
			}
		}
		r.await("the backlog is acknowledged", patience, func() bool { return back.client.Pending() == 0 })
		r.note("%d reports of backlog took %v", frames*len(meters), time.Since(from))
		r.requireStormUndisturbed()
	})
}

// TestOverload finds what the nodes can take on one processor between them, and
// offers three times that. Nothing else may use that processor, or its share would count as the nodes' loss.
func TestOverload(t *testing.T) { apart(t, alone, overload) }

func overload(t *testing.T) {
	// Away from another run of this test, and from the processors that benchmarks take first.
	cpus, err := localcluster.CPUsFor(runtime.NumCPU()-1-os.Getpid()%max(1, runtime.NumCPU()/2), 1)
	if err != nil {
		t.Fatal(err)
	}
	back, err := localcluster.KeepOff(cpus)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := back(); err != nil {
			t.Error(err)
		}
	})
	run(t, setup{portable: true, turn: alone, unwitnessed: true, cpus: cpus, stations: 600, meters: 2_000_000}, func(r *rig) {
		measure := func(over time.Duration) (offered, acked float64) {
			before, cpuBefore := r.history.Progress(), r.nodesCPU()
			time.Sleep(over)
			after := r.history.Progress()
			offered, acked = float64(after.Reports-before.Reports)/over.Seconds(), float64(after.Acked-before.Acked)/over.Seconds()
			// Well under one processor in overload means that something else is using it.
			r.note("offered %.0f reports/s, acknowledged %.0f, on %.2f processors; so far %d failed connections, refusals %v",
				offered, acked, (r.nodesCPU()-cpuBefore).Seconds()/over.Seconds(), r.brokenConnections.Load(), r.refusalCounts())
			return offered, acked
		}
		usual, capacity := measure(2 * time.Second)
		before := terms(r.status())
		// One slow step is not the limit: go on until no step has come near the offer.
		for outrun := false; !outrun; {
			r.speed.Store(r.speed.Load() * 8 / 5)
			offered, acked := measure(2 * time.Second)
			capacity, outrun = max(capacity, acked), offered > 1.8*max(capacity, acked)
			if r.speed.Load() > 1_000_000 {
				r.Fatal("the load could not outrun the nodes")
			}
		}
		r.speed.Store(int64(1000 * 3 * capacity / usual))
		time.Sleep(audit.Lag)
		offered, acked := measure(15 * time.Second)
		if offered < 2.7*capacity {
			r.Errorf("the load reached only %.0f reports/s, against a capacity of %.0f", offered, capacity)
		}
		if acked < 0.7*capacity {
			r.Errorf("throughput fell from %.0f to %.0f reports/s", capacity, acked)
		}
		if len(r.refusalCounts()) == 0 {
			r.Error("no report was explicitly refused")
		}
		r.speed.Store(1000)
		r.awaitService(3 * patience)
		r.requireSameTerms(before)
	})
}

func (r *rig) nodesCPU() (all time.Duration) {
	for _, n := range r.nodes {
		if n.process != nil {
			all += n.process.Usage().CPU
		}
	}
	return all
}

func (r *rig) alerted(n *node, word string) bool {
	return slices.ContainsFunc(n.in(r.status()).GetAlerts(), func(alert string) bool { return strings.Contains(alert, word) })
}

// TestOneDiskFull takes a node's last byte at once.
func TestOneDiskFull(t *testing.T) {
	run(t, setup{diskBytes: smallDisk}, func(r *rig) {
		n := r.shuffled()[0]
		free := n.fillDisk()
		r.await("an alert names the disk", patience, func() bool {
			n.requireNoCrash()
			return r.alerted(n, "disk")
		})
		time.Sleep(audit.Deadline)
		r.awaitService(audit.Deadline)
		free()
		r.awaitReady(r.nodes...)
		r.await("the alert clears", patience, func() bool { return !r.alerted(n, "disk") })
	})
}

// TestAllDisksFull leaves no node a byte, for longer than the deadline. What was
// acknowledged before must still be resolved in time.
func TestAllDisksFull(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		free := r.fillDisks()
		time.Sleep(audit.Deadline * 3 / 2)
		free()
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
	})
}

// fillDisks fills every disk, and waits until stations are told so.
func (r *rig) fillDisks() (free func()) {
	var frees []func()
	for _, n := range r.nodes {
		frees = append(frees, n.fillDisk())
	}
	r.await("stations are refused", audit.Deadline, func() bool {
		return r.refusalCounts()[api.RefusalReason_REFUSAL_REASON_DISK_FULL] > 1000
	})
	return func() {
		for _, free := range frees {
			free()
		}
	}
}

// TestFullDisksAndRestarts restarts nodes that have no byte to spare.
func TestFullDisksAndRestarts(t *testing.T) {
	run(t, checkpointing, func(r *rig) {
		a, b, _ := r.three()
		free := a.fillDisk()
		time.Sleep(audit.Lag)
		r.kill(a)
		a.start()
		time.Sleep(audit.Lag)
		r.awaitService(audit.Deadline)
		free()
		r.awaitReady(r.nodes...)

		r.withoutMajority(func() {
			free := r.fillDisks()
			r.kill(b)
			b.start()
			time.Sleep(audit.Lag)
			free()
		})
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
	})
}

// TestStalledConsumerFillsDisks ends with the consumer catching up, from offset 0.
func TestStalledConsumerFillsDisks(t *testing.T) {
	run(t, setup{portable: true, diskBytes: smallDisk, shards: 3, rate: 10_000, stations: 300, meters: 300_000, unwitnessed: true}, func(r *rig) {
		r.await("an alert names the laggard", 3*patience, func() bool { return r.alerted(r.nodes[0], archive) })
		r.await("stations are refused", 2*patience, func() bool {
			return r.refusalCounts()[api.RefusalReason_REFUSAL_REASON_DISK_FULL] > 0
		})
		r.speed.Store(100)
		time.Sleep(audit.Deadline + time.Second) // what was acknowledged must still be resolved

		r.catchUpArchive()
		r.awaitService(patience)
		r.await("the alert clears", patience, func() bool { return !r.alerted(r.nodes[0], archive) })
	})
}
