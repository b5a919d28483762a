// Command holders plays a subscription's holders, through the public Go client.
//
//	holders run CREDENTIAL NAME      prints "FCNT" for each reading, and "ended: WHY" when Run returns
//	holders take CREDENTIAL NAME     calls Take, and prints "taken"
//	holders crash CREDENTIAL NAME N  confirms nothing, and exits with no word to the cluster once it has had N readings
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"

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
	ctx, cluster := context.Background(), must(client.New(must(client.LoadCredential(os.Args[2])), client.Options{}))
	subscription := cluster.NewSubscription(os.Args[3], client.SubscribeOptions{})
	if os.Args[1] == "take" {
		must(0, subscription.Take(ctx))
		fmt.Println("taken")
		return
	}
	left := -1
	if os.Args[1] == "crash" {
		left = must(strconv.Atoi(os.Args[4]))
		subscription = cluster.NewSubscription(os.Args[3], client.SubscribeOptions{ManualConfirm: true})
	}
	fmt.Println("ended:", subscription.Run(ctx, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			fmt.Println(r.Fcnt)
			if left--; left == 0 {
				os.Exit(0)
			}
		}
		return nil
	}))
}
