package lns

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"fernmoor.example/reweave/frame"
)

// maxMessage is far more than the plan of a gateway with 64 channels.
const maxMessage = 1 << 20

// Server is where gateways ask for their connections.
type Server struct {
	URL   *url.URL
	Roots *x509.CertPool // or nil for the system's
}

// ParseURL takes the address that a Basics Station has in tc.uri.
func ParseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Hostname() == "" || u.Scheme != "wss" && u.Scheme != "ws":
		return nil, errors.New("the network server's address must be wss://HOST:PORT, or ws:// if it has no TLS")
	case u.User != nil:
		return nil, errors.New("the network server's address must have no user or password: put the token in a file")
	}
	return u, nil
}

// Conn is one gateway's connection. A server allows each gateway only one.
type Conn struct {
	socket *websocket.Conn
}

// Message is from the server. Only the parts that its type has are set.
type Message struct {
	Type    string  `json:"msgtype"`
	MuxTime float64 // the server's clock, or 0
	Plan
	Downlink
	Schedule []Downlink `json:"schedule"`
}

// The types of message that a gateway acts on. It may ignore all others, such as those that would run commands.
const (
	TypePlan     = "router_config"
	TypeDownlink = "dnmsg"
	TypeSchedule = "dnsched"
)

// ErrMalformed is for a message that cannot be read. The connection is still good.
var ErrMalformed = errors.New("a malformed message")

// Dial asks the server where a gateway is to connect, connects there, and returns once it has the plan.
func (s Server) Dial(ctx context.Context, gateway frame.EUI64, credential Credential) (*Conn, Message, error) {
	secure := &tls.Config{RootCAs: s.Roots, MinVersion: tls.VersionTLS12}
	if credential.Certificate != nil {
		secure.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return credential.Certificate, nil }
	}
	transport := &http.Transport{TLSClientConfig: secure, Proxy: http.ProxyFromEnvironment}
	defer transport.CloseIdleConnections()
	options := &websocket.DialOptions{HTTPHeader: credential.Header,
		HTTPClient: &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	traffic, err := s.discover(ctx, gateway, options)
	if err != nil {
		return nil, Message{}, fmt.Errorf("discovery: %w", err)
	}
	c, err := dial(ctx, traffic, options)
	if err != nil {
		return nil, Message{}, err
	}
	var m Message
	err = c.Send(ctx, []byte(`{"msgtype":"version","station":"2.0.6(reweave)","firmware":"reweave","package":"reweave","model":"reweave","protocol":2,"features":""}`))
	for err == nil && m.Type != TypePlan {
		m, err = c.Receive(ctx)
	}
	if err != nil {
		c.Close()
		return nil, Message{}, fmt.Errorf("awaiting the server's plan, which it may withhold from a gateway that is connected already: %w", err)
	}
	return c, m, nil
}

func dial(ctx context.Context, address string, options *websocket.DialOptions) (*Conn, error) {
	socket, _, err := websocket.Dial(ctx, address, options) //nolint:bodyclose // the library closes it
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(maxMessage)
	return &Conn{socket}, nil
}

func (s Server) discover(ctx context.Context, gateway frame.EUI64, options *websocket.DialOptions) (string, error) {
	info := *s.URL
	info.Path = strings.TrimSuffix(strings.TrimSuffix(info.Path, "/"), "/router-info") + "/router-info"
	c, err := dial(ctx, info.String(), options)
	if err != nil {
		return "", err
	}
	defer c.Close()
	var answer struct{ URI, Error string }
	id6 := fmt.Sprintf("%x:%x:%x:%x", uint16(gateway>>48), uint16(gateway>>32), uint16(gateway>>16), uint16(gateway))
	if err := wsjson.Write(ctx, c.socket, map[string]string{"router": id6}); err != nil {
		return "", err
	} else if err := wsjson.Read(ctx, c.socket, &answer); err != nil {
		return "", err
	} else if answer.Error != "" {
		return "", fmt.Errorf("the server says %q", answer.Error)
	}
	if traffic, err := ParseURL(answer.URI); err != nil || traffic.Scheme != "wss" && s.URL.Scheme == "wss" { // the token would go in the clear
		return "", fmt.Errorf("the server names an address that is not %s://", s.URL.Scheme)
	}
	return answer.URI, nil
}

// Send may be called beside any other method.
func (c *Conn) Send(ctx context.Context, message []byte) error {
	return c.socket.Write(ctx, websocket.MessageText, message)
}

// Confirm returns once the server has read all that was sent before. The protocol acknowledges no uplink,
// but a server reads a connection's messages in order, and answers a ping when it comes to it. Receive must be running.
func (c *Conn) Confirm(ctx context.Context) error { return c.socket.Ping(ctx) }

// Receive returns the next message that is text.
func (c *Conn) Receive(ctx context.Context) (Message, error) {
	for {
		kind, data, err := c.socket.Read(ctx)
		if err != nil {
			return Message{}, err
		} else if kind == websocket.MessageText {
			return parseMessage(data)
		}
	}
}

func parseMessage(data []byte) (m Message, _ error) {
	if err := json.Unmarshal(data, &m); err != nil {
		return Message{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return m, nil
}

// Close does not wait for the server.
func (c *Conn) Close() { _ = c.socket.CloseNow() } // which fails only if it is closed already
