package main

import (
	"context"
	"io"
	"net"

	"golang.org/x/time/rate"
)

// thinUplink returns addresses that lead to the servers through one link of so many kbit/s, which drops nothing.
// They last for as long as the program.
func thinUplink(servers []string, kbit int) (addresses []string, _ error) {
	const packet = 1500
	link := rate.NewLimiter(rate.Limit(kbit*1000/8), packet)
	carry := func(station net.Conn, server string) {
		defer station.Close()
		node, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		defer node.Close()
		go func() {
			_, _ = io.Copy(station, node) // it ends with either
			station.Close()
		}()
		for buffer := make([]byte, packet); err == nil; {
			var n int
			if n, err = station.Read(buffer); err == nil && link.WaitN(context.Background(), n) == nil {
				_, err = node.Write(buffer[:n])
			}
		}
	}
	for _, server := range servers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for station, err := listener.Accept(); err == nil; station, err = listener.Accept() {
				go carry(station, server)
			}
		}()
	}
	return addresses, nil
}
