package commands_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// offerByGRPC sends a batch until all its reports are acknowledged. The first was heard at some time.
func (s *site) offerByGRPC(credential *client.Credential, heard time.Time, batch *api.ReportBatch) {
	stations := api.NewStationClient(s.dial(credential.ClientTLS()))
	await.Until(s, "a batch to be acknowledged", func() bool {
		stream, err := stations.Offer(s.oneStep(), grpc.ForceCodecV2(api.Codec{}))
		if err != nil {
			return false
		}
		defer func() { _ = stream.CloseSend() }()
		receipt, err := stream.Recv()
		batch.WaitedMs = uint32(time.Since(heard).Milliseconds())
		acked := 0
		for err = errors.Join(err, stream.Send(batch)); err == nil && len(receipt.Refused) == 0 && acked < len(batch.Reports); acked += len(receipt.GetAcked()) {
			receipt, err = stream.Recv()
		}
		return acked == len(batch.Reports)
	})
}

// Each meter's counter 1 is heard before its erasure, and 2 after it.
func TestAnErasureDividesABatchOfBacklog(t *testing.T) {
	s := newSite(t)
	fleet, credential := s.register(3), s.credential("station:"+gateway)
	inOrder, reversed, byGRPC := fleet[0], fleet[1], fleet[2]
	before := time.Now().Add(-4 * time.Second)
	s.run("meters erase " + inOrder.name() + " " + reversed.name() + " " + byGRPC.name())
	after := time.Now().Add(time.Millisecond)
	s.put(fleet...)
	time.Sleep(time.Until(after.Add((api.BacklogAfterMs + 1) * time.Millisecond)))

	station := s.station(credential, client.StationOptions{})
	s.check(errors.Join(station.Offer(inOrder.report(1), before), station.Offer(inOrder.report(2), after), station.Flush(s.oneStep())))
	station = s.station(credential, client.StationOptions{}) // which has both reports before it has a node
	s.check(errors.Join(station.Offer(reversed.report(2), after), station.Offer(reversed.report(1), before), station.Flush(s.oneStep())))
	s.offerByGRPC(credential, after, &api.ReportBatch{Reports: []*api.Report{byGRPC.report(2), byGRPC.report(1)}, GapsMs: []int32{int32(before.Sub(after).Milliseconds())}})

	s.transmit(station, 3, fleet...)
	var got map[string][]uint32
	await.Until(s, "each meter's last reading", func() bool {
		got = map[string][]uint32{}
		for _, l := range s.lines("tail --no-follow") {
			got[l.DevEUI] = append(got[l.DevEUI], l.FCnt)
		}
		return !slices.ContainsFunc(fleet, func(m meter) bool { return !slices.Contains(got[m.name()], 3) })
	})
	for how, m := range map[string]meter{"in order": inOrder, "reversed": reversed, "by gRPC": byGRPC} {
		if !slices.Equal(got[m.name()], []uint32{2, 3}) {
			t.Errorf("%s: the feed has the counters %v", how, got[m.name()])
		}
	}
}
