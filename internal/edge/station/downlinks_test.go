package station

import (
	"net"
	"testing"

	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
)

func TestLateDownlinksReachTheMetrics(t *testing.T) {
	a := &agent{Config: Config{Forwarder: semtechtest.Listen(t)}, toCluster: inlet{queue: make(chan heard)}}
	go func() { _ = a.listen(newReceiver(a.Forwarder)) }() // which ends with its socket
	forwarder := semtechtest.Listen(t)
	send := func(kind semtech.Kind, body string) {
		d := semtech.Datagram{Version: semtech.Version, Kind: kind, Gateway: eui, JSON: []byte(body)}
		if _, err := forwarder.WriteToUDP(d.Bytes(), a.Forwarder.LocalAddr().(*net.UDPAddr)); err != nil {
			t.Fatal(err)
		}
	}
	for _, refusal := range []string{"TOO_LATE", "NONE", "TX_FREQ", "TOO_EARLY"} {
		send(semtech.TxAck, `{"txpk_ack":{"error":"`+refusal+`"}}`)
	}
	send(semtech.PullData, "") // whose answer shows that the others have been read
	if _, err := forwarder.Read(make([]byte, 16)); err != nil {
		t.Fatal(err)
	}
	families, err := newMonitor(&a.counts).Metrics().Gather()
	got := map[string]float64{}
	for _, f := range families {
		got[f.GetName()] = f.Metric[0].GetCounter().GetValue()
	}
	if err != nil || got["reweave_agent_late_downlinks_total"] != 2 {
		t.Errorf("two came late, and the metrics are %v, %v", got, err)
	}
}
