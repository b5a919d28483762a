// Command clients measures package client against a local cluster: what a
// report costs the station's process, how long faults hold up stations and
// consumers, and how fast one consumer reads.
//
//	go build -o reweave ./cmd/reweave && go run ./experiments/clients ./reweave cost|faults
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

const meters = 20_000

var ctx = context.Background()

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

type bench struct {
	*localcluster.Cluster
	admin    *client.Client
	sent     uint64 // reports so far, each a new reading
	began    time.Time
	ackWait  worst
	refusals atomic.Int64
}

type worst struct{ atomic.Int64 }

func (w *worst) see(d time.Duration) {
	for old := w.Load(); int64(d) > old && !w.CompareAndSwap(old, int64(d)); {
		old = w.Load()
	}
}

func (w *worst) take() time.Duration { return time.Duration(w.Swap(0)).Round(time.Millisecond) }

func session(meter uint64) *frame.Session {
	return &frame.Session{Addr: frame.DevAddr(0x26000000 + meter), NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Strong, Usual: frame.Header{Port: 1}}
}

func main() {
	dir := must(os.MkdirTemp("", "reweave-clients"))
	defer os.RemoveAll(dir)
	b := &bench{Cluster: must(localcluster.Start(ctx, localcluster.Config{Dir: dir, Binary: os.Args[1]})), began: time.Now()}
	defer b.Close()
	b.admin = must(client.New(b.Admin, client.Options{}))
	var fleet []*api.Meter
	for m := range uint64(meters) {
		s := session(m)
		fleet = append(fleet, &api.Meter{DevEui: m + 1, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: api.Profile_PROFILE_STRONG, Fport: 1})
	}
	must(b.admin.PutMeters(ctx, fleet...))
	map[string]func(){"cost": b.cost, "faults": b.faults}[os.Args[2]]()
}

func (b *bench) connect(count int, options client.StationOptions) (stations []*client.Station) {
	// A report's id is when it was offered.
	options.OnAck = func(ids []uint64) {
		for _, id := range ids {
			b.ackWait.see(time.Since(b.began) - time.Duration(id))
		}
	}
	options.OnRefusal = func(r *api.Refusal) { b.refusals.Add(int64(len(r.Ids))) }
	for eui := range uint64(count) {
		stations = append(stations, must(client.NewStation(must(b.Issue(pki.StationIdentity(eui+1))), options)))
	}
	for _, s := range stations {
		check(s.WaitConnected(ctx))
	}
	return stations
}

func (b *bench) frames(count int) (frames [][]byte) {
	for range count {
		s := session(b.sent % meters)
		air, _, err := frame.Default().Encode(nil, s, frame.Uplink{FCnt: uint32(b.sent / meters), Header: s.Usual, Payload: make([]byte, 40)})
		frames = append(frames, must(air, err))
		b.sent++
	}
	return frames
}

// play offers frames at a rate, each at a random station.
func (b *bench) play(stations []*client.Station, frames [][]byte, rate float64) {
	report := &api.Report{FrequencyHz: 868_100_000, DataRate: 9}
	for i, start := 0, time.Now(); i < len(frames); time.Sleep(time.Millisecond) {
		for due := min(int(time.Since(start).Seconds()*rate), len(frames)); i < due; i++ {
			report.Id, report.Frame = uint64(time.Since(b.began)), frames[i]
			check(stations[rand.N(len(stations))].Offer(report, time.Time{}))
		}
	}
	for _, s := range stations {
		check(s.Flush(ctx))
	}
}

func cpu() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func memory() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc + m.StackInuse
}

func (b *bench) cost() {
	const count, rate = 1800, 90_000
	for _, c := range []client.StationOptions{{Linger: -1}, {}, {Linger: 30 * time.Millisecond}, {Transport: client.GRPC}} {
		var messages atomic.Int64
		c.OnSend = func(string, []uint64) { messages.Add(1) }
		empty := memory()
		stations, frames := b.connect(count, c), b.frames(4*rate)
		before := cpu()
		b.play(stations, frames, rate)
		used := cpu() - before
		fmt.Printf("transport %d, linger %v: %v of CPU a report, %.1f reports a message, %d KB a station\n",
			c.Transport, c.Linger, used/(4*rate), 4*rate/float64(messages.Load()), (memory()-empty)/count/1000)
		for _, s := range stations {
			s.Close()
		}
	}
	for name, read := range b.readers() {
		done, got := errors.New("done"), uint64(0)
		before, start := cpu(), time.Now()
		if err := read(ctx, func(batch *api.ReadingBatch) error {
			got += uint64(len(batch.Readings))
			if got == b.sent {
				return done
			}
			return nil
		}); !errors.Is(err, done) {
			check(err)
		}
		fmt.Printf("%s: %.0f readings/s, %v of CPU each\n", name, float64(got)/time.Since(start).Seconds(), (cpu()-before)/time.Duration(got))
	}
}

func (b *bench) readers() map[string]func(context.Context, func(*api.ReadingBatch) error) error {
	return map[string]func(context.Context, func(*api.ReadingBatch) error) error{
		"subscription": b.admin.NewSubscription("bench", client.SubscribeOptions{}).Run,
		"cursors": func(ctx context.Context, handle func(*api.ReadingBatch) error) error {
			return b.admin.ReadReadings(ctx, client.ReadOptions{}, handle)
		},
	}
}

func (b *bench) faults() {
	const rate = 10_000
	waits := map[string]*worst{}
	for name, read := range b.readers() {
		wait := new(worst)
		waits[name] = wait
		go func() {
			check(read(ctx, func(batch *api.ReadingBatch) error {
				for _, r := range batch.Readings {
					wait.see(time.Since(b.began) - time.Duration(r.Receptions[0].Report.Id))
				}
				return nil
			}))
		}()
	}
	for round := range 15 {
		stations := b.connect(600, client.StationOptions{})
		n, fault := b.Node(uint32(1+round/3%3)), []string{"kill", "pause", "stop"}[round%3]
		time.AfterFunc(time.Second, map[string]func(){"kill": n.Kill, "pause": func() { check(n.Pause()) }, "stop": func() { check(n.Stop(ctx)) }}[fault])
		b.play(stations, b.frames(6*rate), rate)
		fmt.Printf("%s: longest wait for an acknowledgement %v, by cursors %v, by subscription %v; %d refusals\n",
			fault, b.ackWait.take(), waits["cursors"].take(), waits["subscription"].take(), b.refusals.Swap(0))
		for _, s := range stations {
			s.Close()
		}
		check(n.Restart(ctx))
		time.Sleep(11 * time.Second) // until leaders and readers have gone back
	}
}
