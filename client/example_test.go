package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func ExampleStation() {
	credential, err := client.LoadCredential("station-00800000a0001234.pem")
	if err != nil {
		log.Fatal(err)
	}
	station, err := client.NewStation(credential, client.StationOptions{
		OnAck: func(ids []uint64) { fmt.Println("durable:", ids) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer station.Close()

	report := &api.Report{Id: 1, Frame: make([]byte, 55), FrequencyHz: 868_100_000, DataRate: 9}
	if err := station.Offer(report, time.Now()); err != nil {
		log.Print(err)
		return
	}
	log.Print(station.Flush(context.Background()))
}

func ExampleClient_ReadReadings() {
	credential, err := client.LoadCredential("consumer-billing.pem")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.New(credential, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	// Store the place in the same transaction as the readings, and each is
	// handled exactly once.
	var place client.Place
	log.Print(cluster.ReadReadings(context.Background(), client.ReadOptions{Cursors: place.Cursors, Eras: place.Eras}, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			fmt.Printf("%016x %d %x\n", r.DevEui, r.Fcnt, r.Payload)
		}
		place.Move(b.Shard, b.NextOffset, b.History)
		return nil
	}))
}
