// A station that takes frames in hexadecimal, one a line. It uses an id again once OnAck has named it, or in the control never.
package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"log"
	"os"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func main() {
	credential, err := client.LoadCredential(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	free, reuses := make(chan uint64, 1<<16), os.Getenv("CONTROL") != "1"
	for id := range map[bool]uint64{true: 1024, false: 1 << 16}[reuses] {
		free <- id + 1
	}
	station, err := client.NewStation(credential, client.StationOptions{Memory: client.NewMemory(16 << 20), OnAck: func(ids []uint64) {
		for _, id := range ids {
			if reuses {
				free <- id
			}
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		frame, _ := hex.DecodeString(lines.Text())
		id := <-free
		if err := station.Offer(&api.Report{Id: id, Frame: frame, FrequencyHz: 868100000, DataRate: 7}, time.Time{}); err != nil {
			fmt.Printf("Offer: %v; Pending is %d, and Withdraw gives %t\n", err, station.Pending(), station.Withdraw(id))
			free <- id
		}
	}
}
