// Package mqtt publishes readings to an MQTT 5 broker, as ChirpStack would.
//
// It publishes at QoS 1 to learn what the broker has taken, but in a session
// that ends with the connection, so that nothing is ever retransmitted. Version
// 5 is needed because an older broker acknowledges what its access rules drop.
package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/forward"
)

const (
	// Mosquitto allows a connection only 20 messages in flight. A shard keeps to
	// one connection, so that its readings stay in order, and those unsent at a
	// failure are its last.
	connections = 8
	timeout     = 10 * time.Second
)

// Config says where and as whom to publish.
type Config struct {
	URL         string // mqtt://[user@]host[:port], or mqtts://
	Password    string
	TLS         *tls.Config // for mqtts; nil trusts the system's authorities
	Application string      // the id in each topic
	// AllowUnsubscribed counts a message as delivered even if the broker says
	// that nobody subscribes to it. Otherwise the reading waits for someone.
	AllowUnsubscribed bool
	Pace              *forward.Pace // may be nil
	Log               *slog.Logger
}

// Broker is a forward.Target.
type Broker struct {
	config  Config
	url     *url.URL
	address string
	lanes   int // the connections that it last kept
}

// New checks a configuration, and does not yet connect.
func New(config Config) (*Broker, error) {
	u, err := url.Parse(config.URL)
	if err != nil || u.Hostname() == "" || u.Scheme != "mqtt" && u.Scheme != "mqtts" {
		// The parser's own error would quote any password.
		return nil, errors.New("the broker's URL must have the form mqtt://[user@]host[:port] or mqtts://[user@]host[:port]")
	}
	if config.TLS != nil && u.Scheme != "mqtts" {
		return nil, errors.New("certificates need a broker URL that starts with mqtts://")
	}
	if config.Application == "" || strings.ContainsAny(config.Application, "/+#\x00") {
		return nil, fmt.Errorf("the application id %q must be one topic level, without /, + or #", config.Application)
	}
	if _, set := u.User.Password(); set {
		return nil, errors.New("other users can read a command line: put the password in REWEAVE_MQTT_PASSWORD, not in the URL")
	}
	port := cmp.Or(u.Port(), map[string]string{"mqtt": "1883", "mqtts": "8883"}[u.Scheme])
	return &Broker{config, u, net.JoinHostPort(u.Hostname(), port), connections}, nil
}

// Connect implements forward.Target. It makes do with as many connections as the
// broker keeps. One may limit them, or take the user's name for the client id, so
// that each new connection ends the one before.
func (b *Broker) Connect(ctx context.Context) (forward.Conn, error) {
	c := &conn{config: &b.config}
	var cause error
	for cause == nil && len(c.sessions) < connections {
		var s *session
		s, cause = b.open(ctx)
		if cause == nil {
			c.sessions = slices.DeleteFunc(c.sessions, func(earlier *session) bool {
				err := earlier.ping()
				cause = cmp.Or(cause, err)
				return err != nil
			})
			c.sessions = append(c.sessions, s)
		}
	}
	if len(c.sessions) == 0 {
		return nil, fmt.Errorf("the broker at %s: %w", b.address, cause)
	}
	if cause != nil && len(c.sessions) != b.lanes {
		b.config.Log.Warn("the broker limits connections, or takes the user name for the client id; using fewer, which is slower",
			"connections", len(c.sessions), "cause", cause)
	}
	b.lanes = len(c.sessions)
	c.alive, c.lose = context.WithCancelCause(context.Background())
	for _, s := range c.sessions {
		context.AfterFunc(s.alive, func() { c.lose(context.Cause(s.alive)) })
	}
	return c, nil
}

func (b *Broker) dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if b.url.Scheme == "mqtts" {
		return (&tls.Dialer{Config: b.config.TLS}).DialContext(ctx, "tcp", b.address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", b.address)
}

func (b *Broker) open(ctx context.Context) (*session, error) {
	socket, err := b.dial(ctx)
	if err != nil {
		return nil, err
	}
	dropUnsentOnClose(socket)
	user := b.url.User.Username()
	s, err := openSession(socket, &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "reweave" + rand.Text()[:16], CleanStart: true, KeepAlive: uint16(2 * timeout / time.Second),
		Username: user, UsernameFlag: user != "", Password: []byte(b.config.Password), PasswordFlag: b.config.Password != "",
	})
	if err != nil {
		socket.Close()
	}
	return s, err
}

// dropUnsentOnClose keeps the kernel from sending a closed connection's messages later, when they would follow newer ones.
func dropUnsentOnClose(socket net.Conn) {
	if secured, is := socket.(*tls.Conn); is {
		socket = secured.NetConn()
	}
	_ = socket.(*net.TCPConn).SetLinger(0) // fails only if closed, as the login then does
}

type conn struct {
	config   *Config
	sessions []*session
	alive    context.Context
	lose     context.CancelCauseFunc
}

func (c *conn) Alive() context.Context { return c.alive }

func (c *conn) Close() {
	for _, s := range c.sessions {
		s.close()
	}
}

func (c *conn) Send(ctx context.Context, items []*forward.Item) error {
	if err := context.Cause(c.alive); err != nil {
		return err
	}
	shares, laneOf := make([][]*forward.Item, len(c.sessions)), map[uint32]int{}
	for _, p := range items {
		if p.Reading.Erased {
			p.SetFate(forward.Delivered)
			continue
		}
		if _, known := laneOf[p.Shard]; !known {
			laneOf[p.Shard] = len(laneOf) % len(shares)
		}
		shares[laneOf[p.Shard]] = append(shares[laneOf[p.Shard]], p)
	}
	var all errgroup.Group
	for i, s := range c.sessions {
		all.Go(func() error { return s.publish(ctx, c.config, shares[i]) })
	}
	return cmp.Or(all.Wait(), context.Cause(c.alive))
}
