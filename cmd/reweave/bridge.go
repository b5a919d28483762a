package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/bridge"
	"fernmoor.example/reweave/internal/edge/bridge/lns"
	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

type bridgeCmd struct {
	cli.Probe
	URL       string         `arg:"" help:"wss://HOST:PORT, as a Basics Station would have it in tc.uri."`
	Gateways  string         `required:"" type:"path" placeholder:"FILE" help:"Each gateway's EUI, and the addresses that its agent may send from. A change needs no restart."`
	Forwarder []addressRange `required:"" placeholder:"ADDR" help:"An address or range from which 'forward network-server' sends."`
	Keys      string         `type:"existingdir" placeholder:"DIR" help:"Has each gateway's token in EUI.key, or its certificate and key in EUI.crt and EUI.key. tc.key and tc.crt are for all others."`
	CA        string         `type:"existingfile" placeholder:"FILE" help:"PEM certificates that vouch for the server. Default: the system's."`
	Listen    string         `default:":1700" placeholder:"HOST:PORT" help:"Where the agents and the forwarder send (${default})."`
}

// addressRange may be a single address.
type addressRange struct{ netip.Prefix }

func (r *addressRange) UnmarshalText(text []byte) (err error) {
	if address, notOne := netip.ParseAddr(string(text)); notOne == nil {
		r.Prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
	} else if r.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf("%q is not an IP address or a range, such as 10.0.0.0/24", text)
	}
	return nil
}

func (c *bridgeCmd) Run(ctx context.Context) (err error) {
	config := bridge.Config{HTTP: c.HTTP, Log: slog.Default(),
		List: func() (bridge.GatewayList, error) {
			return meterlist.LoadGateways(c.Gateways, meterlist.NeedsAddresses)
		},
		Credential: func(gateway frame.EUI64) (lns.Credential, error) {
			if c.Keys == "" {
				return lns.Credential{}, nil
			}
			return lns.LoadCredential(c.Keys, gateway)
		}}
	if config.Server.URL, err = lns.ParseURL(c.URL); err != nil {
		return err
	} else if config.Server.URL.Scheme == "ws" && c.Keys+c.CA != "" {
		return errors.New("--keys and --ca need a wss:// address, since ws:// has no TLS")
	}
	secure, err := (&tlsFlags{CA: c.CA}).tls()
	if err != nil {
		return err
	} else if secure != nil {
		config.Server.Roots = secure.RootCAs
	}
	for _, r := range c.Forwarder {
		config.Forwarders = append(config.Forwarders, r.Prefix)
	}
	address, err := net.ResolveUDPAddr("udp", c.Listen)
	if err == nil {
		config.Socket, err = net.ListenUDP("udp", address)
	}
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return bridge.Run(ctx, config)
}
