package semtech

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// CheckAddress refuses what can never be a server's host:port. It looks no name
// up, since that may fail only for now.
func CheckAddress(address string) error {
	if strings.HasPrefix(address, "wss://") || strings.HasPrefix(address, "ws://") {
		return errors.New("such a server allows each gateway one connection, which its agent and the forwarder must share: give the URL to `reweave bridge`, and here the bridge's HOST:PORT")
	}
	_, _, err := splitAddress(address)
	return err
}

func splitAddress(address string) (host string, port int, _ error) {
	host, service, err := net.SplitHostPort(address)
	if err == nil {
		port, err = net.LookupPort("udp", service)
	}
	if net.ParseIP(host).IsUnspecified() { // no answer would come from that address
		host = ""
	}
	return cmp.Or(host, "localhost"), port, err
}

// LookUp returns a server's addresses: at least one, or an error.
type LookUp func(context.Context) ([]netip.AddrPort, error)

// ByName looks up a host:port.
func ByName(address string) LookUp {
	return func(ctx context.Context) ([]netip.AddrPort, error) { return resolve(ctx, address) }
}

func resolve(ctx context.Context, address string) (all []netip.AddrPort, _ error) {
	host, port, err := splitAddress(address)
	if err != nil {
		return nil, err
	}
	found, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	for _, ip := range found {
		all = append(all, unmapped((&net.UDPAddr{IP: ip.IP, Zone: ip.Zone, Port: port}).AddrPort()))
	}
	return all, err
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// answersToWin is more than one, so that a single lost datagram moves nothing.
const answersToWin = 2

// addresses chooses among those of a server's name. Silence alone never ends the use of one, since the
// link may be slow or idle. It is left only for another that answers while it does not.
type addresses struct {
	named     []netip.AddrPort       // by the last look-up that succeeded
	current   netip.AddrPort         // invalid before that, and perhaps no longer named
	owedSince time.Time              // when the first datagram went since its last answer, or zero
	rivals    map[netip.AddrPort]int // the others' answers since then
}

// learn takes the result of a look-up, and reports whether it gave the first address.
func (a *addresses) learn(named []netip.AddrPort) (moved bool) {
	a.named = named
	if a.current.IsValid() {
		return false
	}
	a.current = named[0]
	return true
}

func (a *addresses) has(address netip.AddrPort) bool {
	return address == a.current || slices.Contains(a.named, address)
}

func (a *addresses) others() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(a.named), func(address netip.AddrPort) bool { return address == a.current })
}

func (a *addresses) asked(now time.Time) { a.owedSince = cmp.Or(a.owedSince, now) }

// silence is how long an answer has been owed.
func (a *addresses) silence(now time.Time) time.Duration { return now.Sub(cmp.Or(a.owedSince, now)) }

// answered reports whether an answer has made its source the current address.
func (a *addresses) answered(from netip.AddrPort) (moved bool) {
	if moved = from != a.current; moved {
		if a.owedSince.IsZero() {
			return false
		}
		if a.rivals[from]++; a.rivals[from] < answersToWin {
			return false
		}
	}
	a.current, a.owedSince = from, time.Time{}
	clear(a.rivals)
	return moved
}
