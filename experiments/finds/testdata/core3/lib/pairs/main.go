// Command pairs offers damaged copies of `full` meters' frames, through the public Go client. The meters are those of `traffic list`.
//
//	pairs CREDENTIAL COUNT COUNTER FROM LENGTH HEARD
//
// Each of COUNT meters' frames has LENGTH bad bytes from byte FROM on. They were heard 10 ms apart, from the Unix time HEARD in ms.
// With HEARD "now" they are offered as they are heard. It prints "acknowledged" once all are.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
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
	number := func(i int) int { return must(strconv.Atoi(os.Args[i])) }
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	station := must(client.NewStation(must(client.LoadCredential(os.Args[1])), client.StationOptions{}))
	must(0, station.WaitConnected(ctx))
	for meter := range number(2) {
		s := &frame.Session{Addr: frame.DevAddr(0x26010000 + meter), Profile: frame.Full, Usual: frame.Header{Port: 1}}
		for i := range s.NwkSKey {
			s.NwkSKey[i], s.AppSKey[i] = byte(37*i+meter+1), byte(91*i+meter+5)
		}
		rng, payload := rand.New(rand.NewPCG(uint64(meter), uint64(number(3)))), make([]byte, 40)
		for i := range payload {
			payload[i] = byte(rng.Uint32())
		}
		air, _, err := frame.Default().Encode(nil, s, frame.Uplink{FCnt: uint32(number(3)), Header: s.Usual, Payload: payload, SF: 9})
		must(0, err)
		rng = rand.New(rand.NewPCG(uint64(meter), uint64(1000+number(4))))
		for i := range number(5) {
			air[number(4)+i] ^= byte(1 + rng.IntN(255))
		}
		report := &api.Report{Id: uint64(meter), Frame: air, FrequencyHz: uint32(867_100_000 + 200_000*(meter%8)), DataRate: 9, RssiDbm: -110}
		report.Marks = uint32(frame.Lengths{40}.Guess(air).Marks(air))
		var heard time.Time
		if os.Args[6] == "now" {
			time.Sleep(10 * time.Millisecond)
		} else {
			heard = time.UnixMilli(int64(number(6) + 10*meter))
		}
		must(0, station.Offer(report, heard))
	}
	must(0, station.Flush(ctx))
	fmt.Println("acknowledged")
}
