// Command delay holds each packet that is routed to the TUN device "far" for the time that its argument gives.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	wait := must(time.ParseDuration(os.Args[1]))
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)), must(unix.NewIfreq("far"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tun := os.NewFile(uintptr(fd), "far")
	fmt.Println("open")
	type packet struct {
		bytes []byte
		due   time.Time
	}
	held := make(chan packet, 1<<16)
	go func() {
		for p := range held {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.bytes)
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		held <- packet{slices.Clone(buffer[:must(tun.Read(buffer))]), time.Now().Add(wait)}
	}
}
