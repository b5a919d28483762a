// A subscriber whose Sync calls a gRPC service of its own, which is down for that one call.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func main() {
	credential, err := client.LoadCredential("consumer-ops.pem")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.New(credential, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	code, calls := codes.Unavailable, 0
	if os.Getenv("CONTROL") == "1" {
		code = codes.Internal
	}
	sync := func() error {
		if calls++; calls != 3 {
			return nil
		}
		fmt.Println("Sync fails")
		return fmt.Errorf("flushing to the warehouse: %w", status.Error(code, "it is restarting"))
	}
	fmt.Println("Run:", cluster.NewSubscription("ops", client.SubscribeOptions{Sync: sync}).Run(context.Background(), func(*api.ReadingBatch) error { return nil }))
}
