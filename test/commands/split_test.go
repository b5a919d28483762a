package commands_test

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/backup"
)

// wantInOrder requires each of some meters to have just these counters, in this order.
func (s *site) wantInOrder(what string, lines []line, meters int, fcnts ...uint32) {
	s.Helper()
	got := map[string][]uint32{}
	for _, l := range lines {
		got[l.DevEUI] = append(got[l.DevEUI], l.FCnt)
	}
	for eui, counters := range got {
		if !slices.Equal(counters, fcnts) {
			s.Fatalf("%s gave meter %s the counters %v, want %v", what, eui, counters, fcnts)
		}
	}
	if len(got) != meters {
		s.Fatalf("%s gave %d meters, want %d", what, len(got), meters)
	}
}

func TestConsumersFollowSplits(t *testing.T) {
	const meters = 90
	s := newSite(t)
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("consumers register billing")
	s.run("consumers register retired")
	s.transmit(station, 0, fleet...)
	s.delivered(meters)
	readers := []string{"--cursors place.json", "--subscription billing", "--audit --cursors audit.json"}
	for _, reader := range readers {
		s.wantInOrder(reader, s.lines("tail --no-follow "+reader), meters, 0)
	}
	s.transmit(station, 1, fleet...)
	s.delivered(2 * meters)
	crash, stop := context.WithCancel(s.ctx)
	sent := 0
	_ = s.admin.NewSubscription("crashed", client.SubscribeOptions{ManualConfirm: true}).Run(crash, func(b *api.ReadingBatch) error {
		if sent += len(b.Readings); sent == 2*meters {
			stop()
		}
		return nil
	})
	stop()

	s.run("cluster split", "Splitting 6 shards", "shard 0 is now shards 7 and 8", "6 of 6", "has 12 shards")
	s.transmit(station, 2, fleet...)
	s.run("cluster split 7 12 7", "Splitting 2 shards", "has 14 shards")
	s.run("cluster split 7", "shard 7 is now shards 19 and 20", "has 14 shards")
	s.refused("cluster split 6", "there is no shard 6")
	s.transmit(station, 3, fleet...)
	s.wantInOrder("tail", s.delivered(4*meters), meters, 0, 1, 2, 3)
	s.run("status --nodes-only", "14 of 14 shards", "14 live, and 8 that have been split")

	for _, reader := range readers {
		s.wantInOrder(reader, s.lines("tail --no-follow "+reader), meters, 1, 2, 3)
		s.wantInOrder(reader+" again", s.lines("tail --no-follow "+reader), 0)
	}
	s.wantInOrder("a new name", s.lines("tail --no-follow --subscription late"), meters, 0, 1, 2, 3)
	s.wantInOrder("two shares", slices.Concat(s.lines("tail --no-follow --share 1/2"), s.lines("tail --no-follow --share 2/2")), meters, 0, 1, 2, 3)
	s.wantInOrder("a crashed subscription", s.lines("tail --no-follow --subscription crashed"), meters, 2, 3)
	s.wantInOrder("its replay", s.lines("consumers replay crashed --settle"), meters, 0, 1)

	s.wantInOrder("the newest", s.lines("tail --no-follow --from newest --cursors newest.json"), 0)
	s.transmit(station, 4, fleet...)
	s.delivered(5 * meters)
	s.wantInOrder("the cursors of the newest", s.lines("tail --no-follow --cursors newest.json"), meters, 4)

	s.run("consumers list retired", fmt.Sprint(5*meters))
	s.run("consumers remove retired --yes")
	s.refused("consumers list retired", "no consumer")
}

func TestASplitIsRefusedWhileItWouldDoHarm(t *testing.T) {
	s := newSite(t)
	conn := must(grpc.NewClient(s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(s.credential("consumer:billing").ClientTLS())), grpc.WithNoProxy()))
	defer conn.Close()
	feed := api.NewFeedClient(conn)
	reading, stop := context.WithCancel(s.ctx)
	await.Until(t, "a stream", func() bool {
		_, err := firstBatch(feed.ReadReadings(reading, &api.ReadRequest{ShardsFromOldest: []uint32{3}}))
		return err == nil
	})
	s.refused("cluster split 0", "would miss the new shards: consumer:billing")
	stop()
	await.Until(t, "the reader to be forgotten", func() bool { return !strings.Contains(s.run("status --json"), "consumer:billing") })
	s.Node(2).Kill()
	s.refused("cluster split 0", "node 2 does not answer")
	s.check(s.Node(2).Restart(s.ctx))
	s.awaitHealthy()

	holder := must(s.admin.Register(s.ctx, "billing")).Holder
	s.run("cluster split 0", "has 7 shards")
	for shard := range uint32(9) { // as a client does that counts the topology's entries
		_, readings := firstBatch(feed.ReadReadings(s.ctx, &api.ReadRequest{ShardsFromOldest: []uint32{shard}}))
		_, verdicts := firstBatch(feed.ReadVerdicts(s.ctx, &api.ReadRequest{ShardsFromOldest: []uint32{shard}}))
		_, subscribed := firstBatch(feed.Subscribe(s.ctx, &api.SubscribeRequest{Name: "billing", Holder: holder, Take: []uint32{shard}}))
		for _, err := range []error{readings, verdicts, subscribed} {
			if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "upgrade it") {
				t.Errorf("shard %d: %v", shard, err)
			}
		}
	}
}

func TestWhatOperatorsAskReachesBackPastSplits(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(20), s.station(s.credential("station:"+gateway), client.StationOptions{})
	m, eui := fleet[3], fmt.Sprintf("%016x", fleet[3].eui)
	mistyped := m
	mistyped.AppSKey[15] ^= 1
	s.run("meters add " + mistyped.arguments())
	s.transmit(station, 0, fleet...)
	s.offerDamaged(station, m, 1, 1)
	s.delivered(21)
	thirdHeard := time.Now()
	time.Sleep(5 * time.Second) // explain places a damaged copy by the readings' times, which can be so far off
	s.transmit(station, 4, m)
	late := newMeter(20, 0)
	s.transmit(station, 0, late)
	s.awaitFigures(figures{22, 1, 2})

	s.offerDamaged(station, m, 5, 40) // which is still held at the split
	s.run("cluster split")
	s.check(errors.Join(station.Offer(m.report(3), thirdHeard), station.Flush(s.oneStep()))) // which takes a loss back
	s.run("cluster split")
	s.transmit(station, 6, m)
	s.run("meters add "+late.arguments()+" --profile strong --fport 2 --confirmed", "added")
	delivered := s.delivered(25)
	want := figures{25, 1, 2}
	if got := s.awaitFigures(want); !slices.Equal(got.Stations, []namedFigures{{gateway, want}}) {
		t.Errorf("the report is %+v", got)
	}
	await.Until(s, "the failed copy", func() bool { return strings.Contains(s.run("meters history "+eui), "1 failed copies") })
	s.run("meters history "+eui, "5 delivered, 2 lost")
	for fcnt, fate := range map[int]string{0: "[{clean}]", 1: "[{recovered}]", 2: "[]", 3: "[{clean}]", 5: "[{undelivered}]", 6: "[{clean}]"} {
		story := decoded[struct{ Packets []struct{ Outcome string } }](s, fmt.Sprint("explain --json ", eui, " ", fcnt))
		if got := fmt.Sprint(story.Packets); got != fate {
			t.Errorf("counter %d is explained as %s, want %s", fcnt, got, fate)
		}
	}
	if list := s.run("meters export"); strings.Count(list, "\n") != 22 {
		t.Errorf("the export is\n%s", list)
	}
	if page := must(s.admin.ListMeters(s.ctx, &api.ListMetersRequest{Shard: 0})); !slices.Equal(page.Children, []uint32{7, 8}) {
		t.Errorf("a sealed shard lists %v", page)
	}

	s.write("printed.jsonl", s.run("tail --no-follow"))
	s.run("meters add "+m.arguments(), "changed the AppSKey")
	for _, command := range []string{"meters correct " + eui, "meters correct", "meters correct --readings printed.jsonl"} {
		corrections := s.keyedLines(command + " --wrong-key all")
		if len(corrections) != 5 || slices.ContainsFunc(corrections, func(c keyedLine) bool {
			return c.Payload != hex.EncodeToString(m.payload(c.FCnt)) || !slices.ContainsFunc(delivered, func(l line) bool {
				return l.Shard == c.Shard && l.Offset == c.Offset && l.DevEUI == eui && l.FCnt == c.FCnt
			})
		}) {
			t.Errorf("%s gave %+v", command, corrections)
		}
	}

	s.run("meters erase " + eui)
	s.delivered(20)
	for _, command := range []string{"tail --no-follow", "tail --no-follow --audit"} {
		if said := s.run(command); strings.Contains(said, eui) || strings.Contains(said, hex.EncodeToString(m.report(5).Frame[:16])) {
			t.Errorf("%s still gives the erased meter:\n%s", command, said)
		}
	}
}

func TestALateReadingInAChildHidesNoFailedCopy(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	s.transmit(station, 2, m)
	s.run(fmt.Sprint("cluster split ", must(s.admin.GetMeter(s.oneStep(), m.eui)).Sessions[0].Shard))
	s.offerDamaged(station, m, 3, 40)
	await.Until(s, "the failed copy", func() bool { return strings.Contains(s.run("meters history "+m.name()), "1 failed copies") })
	s.transmit(station, 1, m)
	s.transmit(station, 4, m)
	s.delivered(4)
	s.run("explain "+m.name()+" 3", "1 undelivered transmission")
}

func TestABackupOutlastsSplits(t *testing.T) {
	const meters = 60
	s := newSite(t)
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	before := must(s.admin.Topology(s.ctx))
	s.run("cluster split 0 1")
	if err := backup.Take(s.ctx, io.Discard, must(age.GenerateHybridIdentity()).Recipient(), s.Authority, before, nil); !errors.Is(err, backup.ErrSplit) {
		t.Errorf("a backup that would lack the children's meters: %v", err)
	}
	s.transmit(station, 1, fleet...)
	s.delivered(2 * meters)
	overtaken := s.command("backup site.backup" + withPassphrase)
	s.check(overtaken.Start())
	await.Until(t, "the backup to have its topology", func() bool { return len(must(os.ReadDir(s.work))) > 0 })
	s.run("cluster split 4 5 --no-wait")
	s.check(overtaken.Wait())
	s.run("cluster split 4 5")
	s.run("cluster split 2") // which the backup lacks, and whose children's numbers are given again
	s.transmit(station, 2, fleet...)
	s.delivered(3 * meters)
	s.lines("tail --no-follow --cursors place.json")
	for _, n := range s.Nodes() {
		n.Kill()
	}

	s.run("restore site.backup new --accept-repeats"+withPassphrase, "60 sessions")
	s.serveRestored()
	s.transmit(station, 1, fleet...)
	s.transmit(station, 3, fleet...)
	s.run("cluster split")
	s.transmit(station, 4, fleet...)
	s.wantInOrder("the restored feeds", s.delivered(4*meters), meters, 0, 1, 3, 4)
	s.wantInOrder("the lost cluster's cursors", s.lines("tail --no-follow --cursors place.json"), meters, 3, 4)
}

func TestRetentionFreesASealedShard(t *testing.T) {
	const meters = 60
	s := newSiteOf(t, 3, "--history", "1m")
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("consumers register billing")
	s.transmit(station, 0, fleet...)
	s.delivered(meters)
	s.run("cluster split")
	time.Sleep(time.Minute) // the least history that a node allows
	await.Until(t, "the parents' verdicts to expire", func() bool { return len(s.lines("tail --no-follow --audit")) == 0 })
	s.wantInOrder("what is unconfirmed", s.lines("tail --no-follow --cursors place.json"), meters, 0)
	s.wantInOrder("the subscription", s.lines("tail --no-follow --subscription billing"), meters, 0)
	await.Until(t, "the parents' readings to expire", func() bool { return len(s.lines("tail --no-follow")) == 0 })
	s.transmit(station, 1, fleet...)
	s.delivered(meters)
	s.wantInOrder("cursors at the parents' ends", s.lines("tail --no-follow --cursors place.json"), meters, 1)
}

func TestAnImportAndItsSilentMetersOutlastSplits(t *testing.T) {
	const meters = 100_000
	s := newSite(t)
	splitting := s.command("cluster split")
	done, err := s.admin.LoadMeters(s.ctx, func(yield func(*api.Meter) bool) {
		for number := range meters {
			if number == meters/4 {
				s.check(splitting.Start())
			} else if number > meters/4 && number%1000 == 0 {
				time.Sleep(30 * time.Millisecond) // so that its calls meet several splits
			}
			if !yield(newMeter(number, 0).joined()) {
				return
			}
		}
	}, nil)
	// On a busy machine an answer may be lost, and its meters then count as known. The simulation requires the exact count.
	if s.check(cmp.Or(err, splitting.Wait())); done.Added+done.Known+done.PerhapsNew != meters {
		t.Errorf("the import says %v", done)
	}

	silent := newMeter(meters, 0)
	s.run("meters add " + silent.arguments() + " --profile strong --fport 2 --confirmed --interval 1h")
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.check(station.Offer(silent.report(0), time.Now().Add(-5*time.Hour)))
	s.delivered(1)
	s.run("cluster split")
	if list := s.run("meters export"); strings.Count(list, "\n") != 2+meters {
		t.Errorf("the export has %d lines", strings.Count(list, "\n"))
	}
	s.run("meters export --silent", fmt.Sprintf("%016x", silent.eui))
	s.run("report --json", `"silent_meters":1`)
}
