package semtech

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
)

// namedLink is a link to a name whose look-up fails while it has no address.
type namedLink struct {
	*Link
	address  atomic.Value
	lookUps  atomic.Int32
	received chan uint16
}

func dialName(t *testing.T, address string) *namedLink {
	l := &namedLink{received: make(chan uint16, 1<<16)}
	l.address.Store(address)
	l.Link = Dial(t.Context(), func(context.Context) ([]netip.AddrPort, error) {
		defer l.lookUps.Add(1)
		if address := l.address.Load().(string); address != "" {
			return []netip.AddrPort{netip.MustParseAddrPort(address)}, nil
		}
		return nil, errors.New("DNS is down")
	}, slog.New(slog.DiscardHandler), Listener{Receive: func(d Datagram) { l.received <- d.Token }})
	t.Cleanup(l.Wait)
	return l
}

func (l *namedLink) sendUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	await.Until(t, what, func() bool {
		l.Send(Datagram{Version, 1, PullData, 7, nil})
		return done()
	})
}

func TestALinkKeepsItsAddressWhileDNSIsDown(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	l := dialName(t, server.Address())
	l.address.Store("")
	server.SetDeaf(true)
	l.sendUntil(t, "a failed look-up", func() bool { return l.lookUps.Load() > 1 })
	server.SetDeaf(false)
	l.sendUntil(t, "an answer", func() bool { return len(l.received) > 0 })
}

func TestALinkFollowsItsServerToANewAddress(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	l := dialName(t, semtechtest.Listen(t).LocalAddr().String())
	l.address.Store(server.Address())
	l.sendUntil(t, "a keep-alive at the new address", func() bool { return server.Record().Routes > 0 })
}

func TestALinkTakesANewPortOnlyIfItIsNotAnswered(t *testing.T) {
	server, stranger := semtechtest.Listen(t), semtechtest.Listen(t)
	l, now := dialName(t, server.LocalAddr().String()), time.Now()
	pullAfter := func(d time.Duration) netip.AddrPort {
		now = now.Add(d)
		l.send(Datagram{Version, 1, PullData, 7, nil}, now)
		_, from, err := server.ReadFromUDPAddrPort(make([]byte, 100))
		if err != nil {
			t.Fatal(err)
		}
		return from
	}
	wantHeardAt := func(port netip.AddrPort) {
		for token, from := range []*net.UDPConn{stranger, server} {
			if _, err := from.WriteToUDPAddrPort(Datagram{Version: Version, Token: uint16(token), Kind: PullResp}.Bytes(), port); err != nil {
				t.Fatal(err)
			}
		}
		if await.Until(t, "a downlink", func() bool { return len(l.received) > 0 }); <-l.received == 0 {
			t.Fatal("a stranger's downlink was taken")
		}
	}
	first := pullAfter(0)
	wantHeardAt(first)
	if pullAfter(time.Hour) != first || pullAfter(time.Second) != first {
		t.Error("an idle hour or a lost datagram ended a sound socket")
	}
	second := pullAfter(newPortAfter)
	if second == first {
		t.Error("it kept to a port that gets no answer")
	}
	wantHeardAt(first)
	wantHeardAt(second)
	if own := l.socket.LocalAddr().(*net.UDPAddr); !own.IP.IsUnspecified() {
		t.Errorf("the socket is tied to %v, which a modem may lose", own)
	}
}

func TestOtherAddressesAreTriedInEveryProbesName(t *testing.T) {
	t.Parallel()
	dead, server := semtechtest.Listen(t), semtechtest.NewNetworkServer(t)
	server.Register(2)
	var answered atomic.Bool
	l := Dial(t.Context(), func(context.Context) ([]netip.AddrPort, error) {
		return []netip.AddrPort{netip.MustParseAddrPort(dead.LocalAddr().String()), netip.MustParseAddrPort(server.Address())}, nil
	}, slog.New(slog.DiscardHandler), Listener{Receive: func(Datagram) { answered.Store(true) }})
	t.Cleanup(l.Wait)
	await.Until(t, "an answer for the gateway that the server knows", func() bool {
		for gateway := range uint64(3) {
			l.Send(probe(1 + gateway))
		}
		return answered.Load()
	})
}
