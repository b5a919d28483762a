package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestTheAnswerForAWithdrawnReportIsNotTakenForItsNamesakes(t *testing.T) {
	for name, answer := range map[string]*api.Receipt{
		"acknowledged": {Acked: []uint64{7}},
		"malformed":    {Refused: []*api.Refusal{{Ids: []uint64{7}, Reason: api.RefusalReason_REFUSAL_REASON_MALFORMED}}},
	} {
		onLotRig(t, func(r lotRig) {
			told := 0
			r.options.OnAck, r.options.OnRefusal = func([]uint64) { told++ }, func(*api.Refusal) { told++ }
			r.offer(0, 7)
			r.expectSent(7)
			for range 2 {
				r.Withdraw(7)
				r.offer(0, 7)
				r.expectSent()
			}
			if r.settle(r.link, answer); told != 0 || r.Pending() != 1 {
				t.Fatalf("%s: %d callbacks ran, and %d reports are pending", name, told, r.Pending())
			}
			r.expectSent(7)
			if r.settle(r.link, &api.Receipt{Acked: []uint64{7}}); told != 1 || r.Pending()+r.link.inFlight() != 0 {
				t.Errorf("%s: the new report's own answer ran %d callbacks", name, told)
			}
		})
	}
}

func TestANamesakeOutlivesTheSilentNodeThatHasTheWithdrawnReport(t *testing.T) {
	onScene(t, func(s *scene) {
		s.at(10)
		s.Withdraw(1)
		check(s.t, s.Offer(&api.Report{Id: 1, Frame: []byte{2}}, time.Time{}))
		s.expect(910, "moving")
		second := s.join("second")
		s.at(920)
		if s.inFlight(second) != 1 {
			s.t.Fatalf("%d reports went to the next node", s.inFlight(second))
		}
		second.receipts <- &api.Receipt{Acked: []uint64{1}}
		check(s.t, s.Flush(s.t.Context()))
	})
}

func TestEachAcknowledgementIsOfTheReportThatHasTheID(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		random := rand.New(rand.NewPCG(1, 2))
		holds, stored := map[uint64]uint32{}, map[uint32]bool{} // reports are named by their tmst
		r.options.OnAck = func(ids []uint64) {
			if !stored[holds[ids[0]]] {
				t.Fatalf("report %d was acknowledged, and is not stored", holds[ids[0]])
			}
			delete(holds, ids[0])
		}
		var atNode []*api.Report
		send := func() {
			var b batch
			var sent api.ReportBatch
			r.nextBatch(&b, time.Now())
			check(t, sent.UnmarshalVT(b.wire))
			atNode = append(atNode, sent.Reports...)
		}
		answer := func() {
			if len(atNode) > 0 {
				i := random.IntN(len(atNode))
				stored[atNode[i].Tmst] = true
				r.settle(r.link, &api.Receipt{Acked: []uint64{atNode[i].Id}})
				atNode = slices.Delete(atNode, i, i+1)
			}
		}
		for n := range uint32(10_000) {
			id := random.Uint64N(4)
			r.Withdraw(id)
			holds[id] = n
			check(t, r.Offer(&api.Report{Id: id, Frame: []byte{1}, Tmst: n}, time.Time{}))
			[]func(){send, answer}[random.IntN(2)]()
		}
		for range 20 {
			send()
			answer()
		}
		if len(holds)+r.Pending()+r.link.inFlight()+len(r.withdrawn) > 0 {
			t.Errorf("%v are never acknowledged", holds)
		}
	})
}
