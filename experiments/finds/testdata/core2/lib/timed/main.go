// Command timed offers reports that nothing can repair, and times each from its acknowledgement to its first verdict.
//
//	timed STATION-CREDENTIAL CONSUMER-CREDENTIAL RATE SECONDS SERVER...
//
// It prints "began", and at the end: reports acknowledged, verdicts over 10 s, the slowest verdict and the slowest acknowledgement in ms.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	rate, seconds := must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(seconds+60)*time.Second)
	defer cancel()
	began, count := time.Now(), rate*seconds
	now := func() int64 { return time.Since(began).Milliseconds() + 1 }
	offered, acked, judged := make([]int64, count), make([]atomic.Int64, count), make([]atomic.Int64, count)
	cluster := must(client.New(must(client.LoadCredential(os.Args[2])), client.Options{Servers: os.Args[5:]}))
	go func() {
		log.Fatal(cluster.ReadVerdicts(context.Background(), client.ReadOptions{}, func(b *api.VerdictBatch) error {
			for _, v := range b.Verdicts {
				judged[v.Report.Id].CompareAndSwap(0, now())
			}
			return nil
		}))
	}()
	station := must(client.NewStation(must(client.LoadCredential(os.Args[1])), client.StationOptions{Servers: os.Args[5:], OnAck: func(ids []uint64) {
		for _, id := range ids {
			acked[id].CompareAndSwap(0, now())
		}
	}}))
	must(0, station.WaitConnected(ctx))
	fmt.Println("began")
	for id, first := 0, time.Now(); id < count; id++ {
		time.Sleep(time.Until(first.Add(time.Duration(id) * time.Second / time.Duration(rate))))
		noise := make([]byte, 55)
		for i := range noise {
			noise[i] = byte(rand.Uint32())
		}
		offered[id] = now()
		must(0, station.Offer(&api.Report{Id: uint64(id), Frame: noise, Marks: 1<<16 - 1, FrequencyHz: 868_100_000, DataRate: 9}, time.Time{}))
	}
	must(0, station.Flush(ctx))
	var late, slowest, slowestAck int64
	for id := range count {
		for judged[id].Load() == 0 {
			must(0, ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
		wait := judged[id].Load() - acked[id].Load()
		if slowest, slowestAck = max(slowest, wait), max(slowestAck, acked[id].Load()-offered[id]); wait > 10_000 {
			late++
		}
	}
	fmt.Println(count, late, slowest, slowestAck)
}
