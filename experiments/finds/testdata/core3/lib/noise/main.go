// Command noise offers random frames of a size that no meter sends, to fill the verdict feeds.
//
//	noise CREDENTIAL COUNT
package main

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"strconv"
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
	ctx, cancel := context.WithTimeout(context.Background(), 120*time.Second)
	defer cancel()
	station := must(client.NewStation(must(client.LoadCredential(os.Args[1])), client.StationOptions{}))
	must(0, station.WaitConnected(ctx))
	for id := range must(strconv.Atoi(os.Args[2])) {
		report := &api.Report{Id: uint64(id), Frame: make([]byte, 250), Crc: api.RadioCRC_RADIO_CRC_GOOD, FrequencyHz: 868_100_000, DataRate: 9}
		rand.Read(report.Frame[1:])
		for station.Offer(report, time.Time{}) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		if id%100 == 0 {
			time.Sleep(25 * time.Millisecond)
		}
	}
	must(0, station.Flush(ctx))
}
