package netserver

import (
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
)

// The server's buffer is far smaller than even the least window, and it drops a frame behind its meter's latest.
func TestABacklogThatOverflowsTheServersBufferArrivesWhole(t *testing.T) {
	t.Parallel()
	const meters, each, gateways = 200, 3, 100
	conn := semtechtest.Listen(t)
	if err := conn.SetReadBuffer(16 << 10); err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var next [meters]uint32 // as long as none is missing
	go func() {
		for buf := make([]byte, semtech.MaxDatagram); ; time.Sleep(time.Millisecond) {
			n, from, err := conn.ReadFromUDP(buf)
			if err != nil {
				return
			}
			d, _ := semtech.Parse(buf[:n])
			push, _ := semtech.ParsePush(d.JSON)
			mu.Lock()
			for _, u := range push.Uplinks {
				if meter := u.Report.Tmst % meters; u.Report.Tmst/meters == next[meter] {
					next[meter]++
				}
			}
			mu.Unlock()
			_, _ = conn.WriteToUDP(d.Ack().Bytes(), from) // fails once the test is over
		}
	}()
	config := configFor(conn.LocalAddr().String())
	config.LargeBuffer = true
	s, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	var items []*forward.Item
	for n := range uint32(meters * each) {
		p := oldItem(uint64(n%gateways), n)
		p.Reading.DevEui, items = uint64(n%meters), append(items, p)
	}
	send(t, s, items...)
	awaitFate(t, forward.Delivered, items...)
	mu.Lock()
	defer mu.Unlock()
	for meter, taken := range next {
		if taken != each {
			t.Fatalf("the server took %d readings of meter %d in order", taken, meter)
		}
	}
}
