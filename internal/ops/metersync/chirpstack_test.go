//go:build integration

package metersync_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os/exec"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// chirpStack is a mock, written from ChirpStack 4's api/proto/api and chirpstack/src/api
// at commit d77207c, beside a real Mosquitto. It shares no message with the code under test.
type chirpStack struct {
	*fleet
	t                 testing.TB
	address, brokerAt string
	api               *grpc.Server
	broker            *localcluster.Process
	// brokerTLSAt is for sync, and brokerAt for the mock's own events.
	brokerTLSAt, pem string
	activations      atomic.Int64 // that it has been asked for
}

const chirpStackApplication = "17c82e96-be03-4f38-aef3-f83d48582d97"

func newChirpStack(t testing.TB, f *fleet) mock {
	return &chirpStack{fleet: f, t: t, address: must(localcluster.FreeAddress()), brokerAt: must(localcluster.FreeAddress()),
		brokerTLSAt: must(localcluster.FreeAddress()), pem: newCertificate(t)}
}

func (c *chirpStack) args() []string {
	return []string{"chirpstack", "https://" + c.address, strings.ToUpper(chirpStackApplication), "--mqtt", "mqtts://" + c.brokerTLSAt, "--ca", c.pem}
}

func (c *chirpStack) start() {
	c.api = grpc.NewServer(grpc.UnknownServiceHandler(c.serve), grpc.Creds(must(credentials.NewServerTLSFromFile(c.pem, c.pem))))
	go func(api *grpc.Server, listener net.Listener) { _ = api.Serve(listener) }(c.api, must(net.Listen("tcp", c.address)))
	host, port, _ := strings.Cut(c.brokerAt, ":")
	_, tlsPort, _ := strings.Cut(c.brokerTLSAt, ":")
	program, _ := exec.LookPath("mosquitto")
	c.broker = start(c.t, cmp.Or(program, "/usr/sbin/mosquitto"), "-c",
		file(c.t, fmt.Sprintf("user %s\nlistener %s %s\nallow_anonymous true\nlistener %s %[3]s\ncertfile %[5]s\nkeyfile %[5]s\n",
			must(user.Current()).Username, port, host, tlsPort, c.pem)))
	await.Until(c.t, "Mosquitto", func() bool {
		conn, err := net.Dial("tcp", c.brokerAt)
		return err == nil && conn.Close() == nil
	})
}

func (c *chirpStack) stop() {
	c.api.Stop()
	c.broker.Kill()
}

// join replaces the session at once.
func (c *chirpStack) join(number int) meter {
	return c.change(number, func(m *meter) { m.current, m.sent = m.current+1, 0 })
}

func (c *chirpStack) announce(m meter) {
	publisher := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(must(net.Dial("tcp", c.brokerAt)))})
	must(publisher.Connect(context.Background(), &paho.Connect{ClientID: "chirpstack", CleanStart: true}))
	must(publisher.Publish(context.Background(), &paho.Publish{Topic: fmt.Sprintf("application/%s/device/%016x/event/join", chirpStackApplication, m.eui()), Payload: []byte("{}")}))
	check(publisher.Disconnect(&paho.Disconnect{}))
}

// message encodes pairs of a field's number and its value.
func message(pairs ...any) (encoded string) {
	var b []byte
	for i := 0; i < len(pairs); i += 2 {
		switch number := protowire.Number(pairs[i].(int)); value := pairs[i+1].(type) {
		case int:
			b = protowire.AppendVarint(protowire.AppendTag(b, number, protowire.VarintType), uint64(value))
		case string:
			b = protowire.AppendString(protowire.AppendTag(b, number, protowire.BytesType), value)
		}
	}
	return string(b)
}

func fieldsOf(b []byte) (texts map[protowire.Number]string, counts map[protowire.Number]int) {
	texts, counts = map[protowire.Number]string{}, map[protowire.Number]int{}
	for len(b) > 0 {
		number, kind, n := protowire.ConsumeTag(b)
		b = b[n:]
		if kind == protowire.BytesType {
			texts[number], n = protowire.ConsumeString(b)
		} else {
			var count uint64
			count, n = protowire.ConsumeVarint(b)
			counts[number] = int(count)
		}
		b = b[n:]
	}
	return texts, counts
}

func (c *chirpStack) serve(_ any, stream grpc.ServerStream) error {
	var request, response emptypb.Empty
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	if fmt.Sprint(metadata.ValueFromIncomingContext(stream.Context(), "authorization")) != "[Bearer "+apiKey+"]" {
		return status.Error(codes.Unauthenticated, "InvalidToken")
	}
	method, _ := grpc.MethodFromServerStream(stream)
	answer, err := c.answer(method, request.ProtoReflect().GetUnknown())
	if err != nil {
		return err
	}
	response.ProtoReflect().SetUnknown([]byte(answer))
	return stream.SendMsg(&response)
}

func (m meter) profileID() string { return fmt.Sprint(m.model, " ", m.laterVersion) }

func (m meter) tags(field int) string {
	tags := message(field, message(1, "street", 2, "Mill Lane"))
	if m.label != "" {
		tags += message(field, message(1, "reweave-type", 2, m.label))
	}
	return tags
}

func (c *chirpStack) answer(method string, request []byte) (string, error) {
	texts, counts := fieldsOf(request)
	eui, _ := strconv.ParseUint(texts[1], 16, 64)
	m, exists := c.get(int(eui - meter{}.eui()))
	flags := map[bool]int{true: 1}
	switch {
	case method == "/api.DeviceService/List" && texts[4] == chirpStackApplication && counts[6] == 1:
		var page strings.Builder
		meters := c.page(counts[2], counts[1])
		if counts[7] == 1 { // from the end, which is asked only of the first page
			meters = c.page(max(0, int(c.size.Load())-counts[1]), counts[1])
			slices.Reverse(meters)
		}
		for _, m := range meters {
			page.WriteString(message(2, message(1, fmt.Sprintf("%016x", m.eui()), 2, message(1, 1700000000), 5, "a name", 7, m.profileID(), 8, "acme/"+m.model)+m.tags(10)))
		}
		return message(1, int(c.size.Load())) + page.String(), nil
	case method == "/api.DeviceProfileService/Get":
		model, later, _ := strings.Cut(texts[1], " ")
		return message(1, message(1, texts[1], 3, "acme/"+model, 4, 0, 5, map[string]int{"false": 3, "true": 5}[later])), nil
	case !exists: // the validator comes first, and finds no row
		return "", status.Error(codes.Unauthenticated, "")
	case m.broken:
		return "", status.Error(codes.Internal, "failed to decode")
	case method == "/api.DeviceService/Get":
		return message(1, message(1, texts[1], 4, chirpStackApplication, 5, m.profileID(), 6, flags[m.restarts], 7, flags[m.disabled])+m.tags(9),
			3, message(1, int(m.editedMs/1000), 2, int(m.editedMs%1000*1e6))), nil
	case method != "/api.DeviceService/GetActivation":
		return "", status.Error(codes.Unimplemented, "")
	}
	if c.activations.Add(1); m.current == 0 {
		return "", nil
	}
	addr, nwkSKey, appSKey := m.text(m.current)
	if m.withheld {
		appSKey += "0123456789abcdef"
	}
	return message(1, message(1, texts[1], 2, addr, 3, appSKey, 4, nwkSKey, 5, m.sent, 6, 77, 8, nwkSKey, 9, nwkSKey)), nil
}
