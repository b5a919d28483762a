package postgres

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// withHosts notes the hosts' names beside their addresses in hostaddr, and lets an address stand for a name that is missing.
func (s settings) withHosts(text string) (string, error) {
	if s["hostaddr"] == "" {
		return text, nil
	}
	plain, err := pgconn.ParseConfig(withSetting(withSetting(withSetting(text, "sslrootcert", ""), "sslmode", "disable"), "port", "5432")) // so each host comes once
	if err != nil {
		return "", err
	}
	addresses, hosts := strings.Split(s["hostaddr"], ","), []string{plain.Host}
	for _, other := range plain.Fallbacks {
		hosts = append(hosts, other.Host)
	}
	if len(hosts) == 1 && filepath.IsAbs(hosts[0]) { // the default, which is a socket's folder
		hosts = slices.Repeat(hosts, len(addresses))
	} else if len(hosts) != len(addresses) {
		return "", fmt.Errorf("there are %d hosts, but hostaddr has %d addresses", len(hosts), len(addresses))
	}
	for i, address := range addresses {
		if _, err := netip.ParseAddr(address); err != nil && address != "" {
			return "", fmt.Errorf("hostaddr has %q, which is no IP address", address)
		} else if err == nil && filepath.IsAbs(hosts[i]) {
			hosts[i] = address
		}
	}
	s["host"] = strings.Join(hosts, ",")
	return withSetting(text, "host", s["host"]), nil
}

// applyToSockets follows withHosts.
func (s settings) applyToSockets(config *pgx.ConnConfig) (err error) {
	number := func(key string, otherwise int) int {
		n, bad := strconv.Atoi(strings.TrimSpace(cmp.Or(s[key], strconv.Itoa(otherwise))))
		if bad != nil {
			err = fmt.Errorf("%s must be a whole number", key)
		}
		return max(n, 0)
	}
	dialer := net.Dialer{Timeout: config.ConnectTimeout, KeepAlive: -1, KeepAliveConfig: net.KeepAliveConfig{
		Enable: number("keepalives", 1) != 0, Count: number("keepalives_count", 0),
		Idle: time.Duration(number("keepalives_idle", 0)) * time.Second, Interval: time.Duration(number("keepalives_interval", 0)) * time.Second,
	}}
	userTimeoutMs := number("tcp_user_timeout", 0)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if local, is := conn.(*net.UnixConn); is && s["requirepeer"] != "" {
			err = checkPeer(local, s["requirepeer"])
		} else if remote, is := conn.(*net.TCPConn); is && userTimeoutMs > 0 {
			err = setUserTimeout(remote, userTimeoutMs)
		}
		if err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	if s["hostaddr"] != "" {
		hosts, known, lookUp := strings.Split(s["host"], ","), map[string][]string{}, config.LookupFunc
		for i, address := range strings.Split(s["hostaddr"], ",") {
			if address != "" {
				known[hosts[i]] = append(known[hosts[i]], address)
			}
		}
		config.LookupFunc = func(ctx context.Context, host string) ([]string, error) {
			if addresses := known[host]; addresses != nil {
				return addresses, nil
			}
			return lookUp(ctx, host)
		}
	}
	return err
}
