package netserver

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

func start(t *testing.T) (*Server, *semtechtest.NetworkServer) {
	mock := semtechtest.NewNetworkServer(t)
	s, err := New(mock.Address(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, mock
}

func reception(station uint64, tmst, frequencyHz uint32, crc api.RadioCRC) *api.Reception {
	return &api.Reception{Station: station, Report: &api.Report{Tmst: tmst, FrequencyHz: frequencyHz, DataRate: 9, Crc: crc}}
}

func parcel(receptions ...*api.Reception) *forward.Parcel {
	return &forward.Parcel{Reading: &api.Reading{PhyPayload: []byte{0x80, 1}, Confirmed: true, Receptions: receptions, TimeUnixMs: time.Now().UnixMilli()}}
}

func tmsts(mock *semtechtest.NetworkServer) (got []uint32) {
	for _, u := range mock.Record().Uplinks {
		got = append(got, u.Tmst)
	}
	slices.Sort(got)
	return slices.Compact(got) // a busy machine may cause a resend
}

func TestOnlyTheLastCopyGoesToTheServer(t *testing.T) {
	s, mock := start(t)
	parcels := []*forward.Parcel{
		parcel(reception(1, 10, 868_100_000, api.RadioCRC_RADIO_CRC_GOOD)),
		parcel(reception(1, 20, 868_100_000, 0), reception(2, 21, 868_300_000, 0), reception(2, 22, 868_300_000, 0), reception(3, 23, 868_300_000, 0)),
	}
	if err := (conn{s}).Send(t.Context(), parcels); err != nil || parcels[0].Fate != forward.Delivered || parcels[1].Fate != forward.Delivered {
		t.Fatal(err)
	}
	record := mock.Record()
	if got := tmsts(mock); !slices.Equal(got, []uint32{23}) || record.Routes != 0 {
		t.Fatalf("got %+v", record)
	}
	if u := record.Uplinks[0]; u.Stat != 1 || u.Freq != 868.3 || u.Datr != "SF9BW125" || u.Gateway != uint64(u.Tmst-20) || u.Size != 2 {
		t.Errorf("got %+v", u)
	}
}

func TestConnectNeedsAnAnswer(t *testing.T) {
	s, mock := start(t)
	if _, err := s.Connect(t.Context()); err != nil {
		t.Error(err)
	}
	if record := mock.Record(); len(record.Uplinks)+record.Routes+record.Statuses > 0 {
		t.Errorf("the probe left its mark: %+v", record)
	}
	mock.SetDeaf(true)
	if _, err := s.Connect(t.Context()); err == nil {
		t.Error("a server that never answers was reached")
	}
}

func TestUnacknowledgedFrameIsSentAgain(t *testing.T) {
	s, mock := start(t)
	mock.SetDeaf(true)
	p := parcel(reception(1, 10, 868_100_000, 0))
	if err := (conn{s}).Send(t.Context(), []*forward.Parcel{p}); err == nil || p.Fate != forward.Unsent {
		t.Fatalf("a deaf server gave %v, %v", p.Fate, err)
	}
	time.AfterFunc(resendAfter/2, func() { mock.SetDeaf(false) })
	if err := (conn{s}).Send(t.Context(), []*forward.Parcel{p}); err != nil || p.Fate != forward.Delivered {
		t.Fatalf("got %v, %v", p.Fate, err)
	}
}

func TestWhichVerdictsAreForwarded(t *testing.T) {
	s, mock := start(t)
	s.caughtUp[0] = true
	verdict := func(shard, fcnt uint32, heard *api.Reception, age time.Duration) {
		s.consider(t.Context(), shard, &api.Verdict{Fcnt: fcnt, Station: heard.Station, Report: heard.Report,
			PhyPayload: []byte{0x80, 1}, TimeUnixMs: time.Now().Add(-age).UnixMilli()})
	}
	first := parcel(reception(1, 10, 1, 0))
	if err := (conn{s}).Send(t.Context(), []*forward.Parcel{first}); err != nil {
		t.Fatal(err)
	}
	verdict(0, 0, reception(2, 11, 1, 0), 0)                           // a copy
	verdict(0, 0, reception(1, 7_000_000, 2, 0), 0)                    // a retransmission
	verdict(0, 1, reception(1, 12, 1, 0), time.Minute)                 // stale
	verdict(0, 2, reception(1, 13, 1, api.RadioCRC_RADIO_CRC_GOOD), 0) // passed by the agent
	verdict(1, 3, reception(1, 14, 1, 0), 0)                           // in a shard that is behind
	verdict(0, 4, reception(1, 15, 1, 0), 0)                           // of a reading from before a restart
	_ = s.underWay.Wait()
	if got := tmsts(mock); !slices.Equal(got, []uint32{10, 15, 7_000_000}) {
		t.Errorf("forwarded %v", got)
	}
}

func TestOneGatewaysBacklogGoesInOrderAndPaced(t *testing.T) {
	s, mock := start(t)
	var parcels []*forward.Parcel
	for tmst := range uint32(800) {
		parcels = append(parcels, parcel(reception(1, tmst, 868_100_000, 0)))
	}
	began := time.Now()
	if err := (conn{s}).Send(t.Context(), parcels); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < 80*gatewaySpacing { // a datagram holds under ten
		t.Errorf("it took only %v", took)
	}
	var next uint32
	for _, u := range mock.Record().Uplinks {
		if u.Tmst > next {
			t.Fatalf("frame %d came before frame %d", u.Tmst, next)
		}
		next = max(next, u.Tmst+1)
	}
	if next != 800 {
		t.Errorf("%d frames came", next)
	}
}
