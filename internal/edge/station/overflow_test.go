package station

import (
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/lab/await"
)

// overloaded is an intake whose queue is full.
type overloaded struct {
	*intake
	behind atomic.Bool
	lost   atomic.Uint64
	served []arrival // until stop has returned, only the overflow's
	stop   func()
}

func overload(dir string, roomBytes int64) *overloaded {
	o, room := new(overloaded), new(sharedRoom)
	o.intake = newIntake(func(n uint64) { o.lost.Add(n) })
	o.queued.Store(mostQueuedBytes)
	o.behind.Store(true)
	room.overflowLimit.Store(roomBytes)
	o.overflow = newOverflow(dir, room, o.intake, func(d semtech.Datagram, came time.Time) {
		o.served = append(o.served, arrival{Datagram: d, at: came})
	}, slog.New(slog.DiscardHandler))
	o.overflow.isBehind = o.behind.Load
	var running sync.WaitGroup
	running.Go(o.overflow.run)
	o.stop = func() {
		close(o.overflow.waiting)
		running.Wait()
	}
	return o
}

// hear gives it a datagram each millisecond, and returns their times.
func (o *overloaded) hear(datagrams int) (times []time.Time) {
	for n := range datagrams {
		times = append(times, time.Now())
		o.put(&arrival{Datagram: semtech.Datagram{Version: semtech.Version, Gateway: 7, JSON: strconv.AppendInt(make([]byte, 250), int64(n), 10)}, at: times[n]})
		time.Sleep(time.Millisecond)
	}
	return times
}

func TestWhatTheQueueHasNoRoomForIsServedOnceTheAgentHasCaughtUp(t *testing.T) {
	for _, room := range []int64{64 << 20, 256 << 10} {
		synctest.Test(t, func(t *testing.T) {
			o := overload(t.TempDir(), room)
			heard := o.hear(3000)
			if synctest.Wait(); len(o.served) > 0 {
				t.Errorf("%d were served while new frames waited", len(o.served))
			}
			o.behind.Store(false)
			time.Sleep(time.Minute)
			o.stop()
			if lost := int(o.lost.Load()); len(o.served)+lost != len(heard) || (lost > 0) != (room < 1<<20) || o.overflow.room.overflowed.Load() > 0 {
				t.Errorf("with %d bytes of room, %d of %d were served and %d counted as lost", room, len(o.served), len(heard), lost)
			}
			for _, a := range o.served {
				if n, _ := strconv.Atoi(string(a.JSON[250:])); a.Gateway != 7 || a.at.Sub(heard[n]).Abs() > time.Millisecond {
					t.Fatalf("datagram %d is from gateway %d, and dated %v late", n, a.Gateway, a.at.Sub(heard[n]))
				}
			}
		})
	}
}

func TestTheOverflowOutlastsARestartEvenOfAGatewayThatHasLeftTheList(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("every restart counts as a reboot")
	}
	dir, came := t.TempDir(), time.Now().Add(-time.Minute)
	o := overload(dir+"/"+overflowDir, 1<<20)
	o.put(&arrival{Datagram: semtech.Datagram{Version: semtech.Version, Gateway: 7, JSON: []byte(`{"rxpk":[{"stat":0,"data":"AQI"}]}`)}, at: came})
	o.stop()
	u := startShared(t, Config{SpoolDir: dir}, GatewayList{1: at("127.0.0.1")}).uplink(7)
	var offers []offer
	await.Until(t, "the report", func() bool { offers = u.offers(); return len(offers) > 0 })
	if got := offers[0]; !slices.Equal(got.report.Frame, []byte{1, 2}) || got.heard.Sub(came).Abs() > time.Second {
		t.Errorf("it offers %v, dated %v late", got.report, got.heard.Sub(came))
	}
}
