package semtech

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

type testFrame struct {
	rxpk           string
	acked, refused atomic.Int32
}

func (f *testFrame) RXPK() string        { return f.rxpk }
func (*testFrame) Wanted(time.Time) bool { return true }
func (*testFrame) Ready(time.Time) bool  { return true }
func (*testFrame) Sent(time.Time)        {}
func (*testFrame) Ignored()              {}
func (*testFrame) Delayed()              {}
func (f *testFrame) Acked()              { f.acked.Add(1) }
func (f *testFrame) Refused()            { f.refused.Add(1) }

func frameAt(tmst uint32, member string) *testFrame {
	return &testFrame{rxpk: fmt.Sprintf(`{"tmst":%d,"freq":868.1,"stat":1,"modu":"LORA","datr":"SF9BW125","codr":"4/5","rssi":-90,%s,"size":1,"data":"QA=="}`, tmst, member)}
}

func startPusher(t *testing.T) (*Pusher, *semtechtest.NetworkServer) {
	server := semtechtest.NewNetworkServer(t)
	p := NewPusher(PusherConfig{Address: server.Address(), ResendAfter: 50 * time.Millisecond, GatewayRate: 10_000, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(p.Close)
	return p, server
}

func TestAFrameThatTheServerCannotParseHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	p, server := startPusher(t)
	odd, hopeless := frameAt(1000, semtechtest.OddMember), frameAt(semtechtest.OddTmst, `"chan":1`)
	frames := []*testFrame{frameAt(0, `"chan":1`), odd, hopeless}
	for tmst := range uint32(100) {
		frames = append(frames, frameAt(tmst+1, `"chan":1`))
	}
	for i, f := range frames {
		if p.Push(7, Live, f); i == 10 { // the first share a datagram with the odd ones, and the rest come behind it
			time.Sleep(200 * time.Millisecond)
		}
	}
	await.Until(t, "an end to each frame", func() bool {
		return !slices.ContainsFunc(frames, func(f *testFrame) bool { return f.acked.Load()+f.refused.Load() == 0 })
	})
	for i, f := range frames {
		if (f.refused.Load() > 0) != (f == hopeless) || f.acked.Load()+f.refused.Load() != 1 {
			t.Errorf("frame %d was acknowledged %d times, and refused %d", i, f.acked.Load(), f.refused.Load())
		}
	}
	if !slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool {
		return u.Tmst == 1000 && u.Freq == 868.1 && u.Datr == "SF9BW125" && u.Codr == "4/5" && u.RSSI == -90 && u.Stat == 1 && u.Data[0] == 0x40
	}) {
		t.Error("the odd frame did not come with its usual members")
	}
}

func TestAnIgnoredGatewaysFrameIsNotGivenUp(t *testing.T) {
	t.Parallel()
	p, server := startPusher(t)
	server.Ignore(7)
	f := frameAt(1, `"chan":1`)
	p.Push(7, Live, f)
	await.Until(t, "some tries", func() bool { return server.Record().Unheard >= 5 })
	server.Ignore()
	await.Until(t, "the answer", func() bool { return f.acked.Load() > 0 })
	if f.refused.Load() > 0 {
		t.Error("it was given up")
	}
}

type countedFrame struct {
	*testFrame
	tries *atomic.Int32
}

func (f countedFrame) Sent(time.Time) { f.tries.Add(1) }

func TestAnOddGatewaysFramesAreStrippedAtOnce(t *testing.T) {
	t.Parallel()
	p, _ := startPusher(t)
	triesFor := func(count uint32) int32 {
		var tries atomic.Int32
		var frames []*testFrame
		for tmst := range count {
			frames = append(frames, frameAt(tmst, semtechtest.OddMember))
			p.Push(7, Live, countedFrame{frames[tmst], &tries})
		}
		await.Until(t, "the answers", func() bool {
			return !slices.ContainsFunc(frames, func(f *testFrame) bool { return f.acked.Load() == 0 })
		})
		return tries.Load()
	}
	triesFor(oddAfter)
	if tries := triesFor(200); tries >= 200*stripAfter {
		t.Errorf("200 frames took %d tries", tries)
	}
}

func TestAFrameThatTheServerCannotConvertTakesNoOtherWithIt(t *testing.T) {
	t.Parallel()
	const sound = 40
	p, server := startPusher(t)
	var frames []*testFrame
	for tmst := range uint32(sound) {
		if frames = append(frames, frameAt(tmst, `"chan":1`)); tmst%7 == 0 {
			frames = append(frames, &testFrame{rxpk: strings.Replace(frames[0].rxpk, "4/5", semtechtest.OddCodingRate, 1)})
		}
	}
	for _, f := range frames {
		p.Push(7, Live, f)
	}
	await.Until(t, "every answer", func() bool {
		return !slices.ContainsFunc(frames, func(f *testFrame) bool { return f.acked.Load() == 0 })
	})
	got := map[uint32]bool{}
	for _, u := range server.Record().Uplinks {
		got[u.Tmst] = true
	}
	if len(got) != sound {
		t.Errorf("%d of %d sound frames got through", len(got), sound)
	}
}

// startLossyServer answers the datagrams for which passes says so.
func startLossyServer(t *testing.T, passes func(Datagram) bool) *Pusher {
	conn := semtechtest.Listen(t)
	go func() {
		for buf := make([]byte, MaxDatagram); ; {
			n, from, err := conn.ReadFromUDP(buf)
			if err != nil {
				return
			}
			if d, _ := Parse(buf[:n]); passes(d) {
				_, _ = conn.WriteToUDP(d.Ack().Bytes(), from) // fails once the test is over
			}
		}
	}()
	p := NewPusher(PusherConfig{Address: conn.LocalAddr().String(), ResendAfter: 20 * time.Millisecond, GatewayRate: 10_000, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(p.Close)
	return p
}

func TestLossGivesNoFrameUp(t *testing.T) {
	t.Parallel()
	const unlucky = `{"tmst":1000,`
	hasUnlucky := func(d Datagram) bool { return strings.Contains(string(d.JSON), unlucky) }
	t.Run("a full queue has room for small datagrams", func(t *testing.T) {
		t.Parallel()
		began := time.Now() // all its strikes would take a tenth of the time
		p := startLossyServer(t, func(d Datagram) bool { return len(d.JSON) < 50 || time.Since(began) > 3*time.Second })
		f := frameAt(1000, `"chan":1`)
		p.Push(7, Live, f)
		if awaitEnds(t, []*testFrame{f}); f.refused.Load() > 0 {
			t.Error("it was given up")
		}
	})
	t.Run("other frames are lost too", func(t *testing.T) {
		t.Parallel()
		var p *Pusher
		var tries int
		ready, seen := make(chan struct{}), map[uint16]bool{}
		p = startLossyServer(t, func(d Datagram) bool {
			if <-ready; hasUnlucky(d) {
				tries++
				p.Push(7, Live, frameAt(uint32(tries), `"chan":1`))
				return tries > 2*giveUpAfter
			}
			again := seen[d.Token]
			seen[d.Token] = true
			return again || !strings.Contains(string(d.JSON), "rxpk")
		})
		close(ready)
		f := frameAt(1000, `"chan":1`)
		p.Push(7, Live, f)
		if awaitEnds(t, []*testFrame{f}); f.refused.Load() > 0 {
			t.Error("it was given up")
		}
	})
}
