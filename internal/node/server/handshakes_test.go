package server

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/node/mesh"
)

// visit is what became of one caller.
type visit struct {
	passed bool // to the key exchange
	busy   bool // it was asked to come back
	took   time.Duration
}

func call(t *testing.T, l *lobby, protocol string) (result visit) {
	near, far := net.Pipe()
	defer near.Close()
	began, answer := time.Now(), make(chan error)
	go func() {
		err := tls.Client(far, &tls.Config{ServerName: "node", NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
		_ = far.Close()
		answer <- err
	}()
	_ = l.shake(t.Context(), l.enter(near), tls.Server(near, &tls.Config{GetConfigForClient: l.pass(func(*tls.ClientHelloInfo) (*tls.Config, error) {
		result.passed = true
		return nil, net.ErrClosed
	})}))
	result.took = time.Since(began)
	_, result.busy = api.BusyFor(<-answer)
	return result
}

func callTogether(t *testing.T, l *lobby, stations int) (wait func() []visit) {
	var all sync.WaitGroup
	visits := make([]visit, stations)
	for i := range visits {
		all.Go(func() { visits[i] = call(t, l, api.StationProtocol) })
	}
	return func() []visit {
		all.Wait()
		return visits
	}
}

func doorOpen() fitness.Door { return fitness.Open }

func TestNoCrowdOfStationsKeepsAPeerOrAnOperatorWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mustered := make(chan struct{})
		l := newLobby(8, mustered, doorOpen)
		crowd := callTogether(t, l, 100)
		synctest.Wait()
		for _, protocol := range []string{mesh.Protocol, "h2"} {
			if v := call(t, l, protocol); !v.passed || v.took > 0 {
				t.Errorf("%s: %+v", protocol, v)
			}
		}
		for _, v := range crowd() {
			if v.passed || !v.busy {
				t.Fatalf("a node that is starting must ask each station to wait: %+v", v)
			}
		}
		time.AfterFunc(time.Second/2, func() { close(mustered) })
		if !call(t, l, api.StationProtocol).passed {
			t.Error("a station that waited was not let in")
		}
	})
}

func TestCallersThatSayNothingLoseTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(8, nil, doorOpen)
		for range 8 {
			near, far := net.Pipe()
			defer near.Close()
			go io.Copy(io.Discard, far) //nolint:errcheck // it ends with the connection
			v := l.enter(near)
			go l.shake(t.Context(), v, tls.Server(near, new(tls.Config))) //nolint:errcheck // it can only fail
		}
		if v := call(t, l, mesh.Protocol); !v.passed || v.took > 2*helloComes {
			t.Errorf("a peer: %+v", v)
		}
	})
}

func TestAShutDoorSpendsFewKeyExchanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mustered := make(chan struct{})
		close(mustered)
		var door atomic.Uint32
		door.Store(uint32(fitness.Shut))
		l := newLobby(1000, mustered, func() fitness.Door { return fitness.Door(door.Load()) })
		passed := func() int {
			return len(slices.DeleteFunc(callTogether(t, l, 4*toldWhileShut)(), func(v visit) bool { return !v.passed }))
		}
		if n := passed(); n != 2*toldWhileShut {
			t.Errorf("%d stations passed a shut door", n)
		}
		door.Store(uint32(fitness.Open))
		if n := passed(); n != 4*toldWhileShut {
			t.Errorf("%d stations passed an open door", n)
		}
	})
}

func TestStationsComeBackNoFasterThanTheyCanBeLetIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(8, nil, doorOpen)
		perSecond, due := cores*int(time.Second/bookedApart), map[time.Duration]int{}
		for range 4 * perSecond {
			due[l.book().Truncate(time.Second)]++
		}
		for second, stations := range due {
			if stations > perSecond*101/100 {
				t.Errorf("%d stations are due after %v", stations, second)
			}
		}
		for range 4 * perSecond {
			if wait := l.book(); wait > api.MostBusy || wait < api.MostBusy/2 {
				t.Fatalf("a station beyond those waits %v", wait)
			}
		}
	})
}
