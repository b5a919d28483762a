// Package mqtt publishes readings to an MQTT 5 broker, as ChirpStack would.
//
// It publishes at QoS 1 to learn what the broker has taken, but in a session
// that ends with the connection, so that nothing is ever retransmitted. Version
// 5 is needed because an older broker acknowledges what its access rules drop.
package mqtt

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/reweave/internal/edge/forward"
)

const timeout = 10 * time.Second

// Config says where and as whom to publish.
type Config struct {
	URL         string // mqtt://[user@]host[:port], or mqtts://
	Password    string
	TLS         *tls.Config // for mqtts; nil trusts the system's authorities
	Application string      // the id in each topic
	// AllowUnsubscribed counts a message as delivered even if the broker says
	// that nobody subscribes to it. Otherwise the reading waits for someone.
	AllowUnsubscribed bool
	// Lossy does without the probe, and the watch on the broker's count of drops.
	Lossy bool
	Pace  *forward.Pace // may be nil
	Log   *slog.Logger
}

// Broker is a forward.Target and a forward.Fencer.
type Broker struct {
	config  Config
	url     *url.URL
	address string

	limited bool // it allowed too few connections last time
	logins  logins

	proved      atomic.Bool // by a probe, and no connection has failed since
	disproof    error
	disprovedAt time.Time
	countsDrops bool
	ignoresIDs  bool
	drops       dropWatch
	noteTopics  map[uint32]string // by family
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
	return &Broker{config: config, url: u, address: net.JoinHostPort(u.Hostname(), port), logins: logins{underWay: semaphore.NewWeighted(allLogins)}}, nil
}

func (b *Broker) dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if b.url.Scheme == "mqtts" {
		return (&tls.Dialer{Config: b.config.TLS}).DialContext(ctx, "tcp", b.address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", b.address)
}

func (b *Broker) logIn(ctx context.Context, clientID string, received func(*packets.Publish)) (*session, error) {
	socket, err := b.dial(ctx)
	if err != nil {
		return nil, err
	}
	dropUnsentOnClose(socket)
	user := b.url.User.Username()
	return openSession(ctx, prompt{socket}, &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: clientID, CleanStart: true, KeepAlive: uint16(answerPatience / time.Second),
		Username: user, UsernameFlag: user != "", Password: []byte(b.config.Password), PasswordFlag: b.config.Password != "",
		Properties: &packets.Properties{ReceiveMaximum: new(uint16(maxInFlight))}, // so that a probe's messages must wait in the broker's queue
	}, received)
}
