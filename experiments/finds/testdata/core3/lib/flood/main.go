// Command flood keeps the search busy until it is killed. It offers frames of the `full` meters of `traffic list`, too damaged to repair.
//
//	flood CREDENTIAL METERS RATE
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
	"fernmoor.example/reweave/frame"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	meters, rate := must(strconv.Atoi(os.Args[2])), must(strconv.Atoi(os.Args[3]))
	station := must(client.NewStation(must(client.LoadCredential(os.Args[1])), client.StationOptions{}))
	must(0, station.WaitConnected(context.Background()))
	for id, began := 0, time.Now(); ; id++ {
		time.Sleep(time.Until(began.Add(time.Duration(id) * time.Second / time.Duration(rate))))
		s := &frame.Session{Addr: frame.DevAddr(0x26010000 + id%meters), Profile: frame.Full, Usual: frame.Header{Port: 1}}
		payload := make([]byte, 40)
		rand.Read(payload)
		rand.Read(s.NwkSKey[:])
		rand.Read(s.AppSKey[:])
		air, _, err := frame.Default().Encode(nil, s, frame.Uplink{FCnt: 9, Header: s.Usual, Payload: payload, SF: 9})
		must(0, err)
		rand.Read(air[20:32])
		report := &api.Report{Id: uint64(id), Frame: air, FrequencyHz: uint32(867_100_000 + 200_000*(id%8)), DataRate: 9, RssiDbm: -110}
		report.Marks = uint32(frame.Lengths{40}.Guess(air).Marks(air))
		_ = station.Offer(report, time.Time{}) // a full queue only means that the cluster is busy
	}
}
