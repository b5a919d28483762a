package mqtt

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

var login = &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5}

func TestAMessageOverTheBrokersLimitIsNotSent(t *testing.T) {
	const limit = 700
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		for {
			packet, err := packets.ReadPacket(far)
			if err != nil {
				return
			}
			switch p := packet.Content.(type) {
			case *packets.Connect:
				_, _ = (&packets.Connack{Properties: &packets.Properties{MaximumPacketSize: new(uint32(limit))}}).WriteTo(far)
			case *packets.Publish:
				if len(p.Payload) > limit {
					far.Close()
				}
				_, _ = (&packets.Puback{PacketID: p.PacketID, Properties: &packets.Properties{}}).WriteTo(far)
			}
		}
	}()
	s, err := openSession(t.Context(), near, login, nil)
	if err != nil {
		t.Fatal(err)
	}
	small, large := &forward.Item{Reading: &api.Reading{}}, &forward.Item{Reading: &api.Reading{Fport: new(uint32(1)), Payload: make([]byte, limit)}}
	err = new(Broker).publish(t.Context(), s, []*forward.Item{small, large})
	if err == nil || !strings.Contains(err.Error(), "at most 700") || small.Fate() != forward.Delivered || large.Fate() != forward.Unsent {
		t.Errorf("fates %v and %v: %v", small.Fate(), large.Fate(), err)
	}
}

// sessionWith connects to a broker that reads nothing more until answer has returned a message's reason code.
func sessionWith(t *testing.T, answer func(nth int) byte) *session {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		nth := 0
		for packet, err := packets.ReadPacket(far); err == nil; packet, err = packets.ReadPacket(far) {
			switch p := packet.Content.(type) {
			case *packets.Connect:
				_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
			case *packets.Publish:
				code := answer(nth)
				if nth++; code == hangUp {
					return
				}
				_, _ = (&packets.Puback{PacketID: p.PacketID, ReasonCode: code, Properties: &packets.Properties{}}).WriteTo(far)
			}
		}
	}()
	s, err := openSession(t.Context(), takingTurns{near, make(chan struct{}, 1)}, login, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	return s
}

// sessionInUse is sessionWith, after one more message that the broker has taken.
func sessionInUse(t *testing.T, answer func(nth int) byte) *session {
	s := sessionWith(t, func(nth int) byte {
		if nth == 0 {
			return packets.PubackSuccess
		}
		return answer(nth - 1)
	})
	if err := new(Broker).publish(t.Context(), s, ofMeters(1)); err != nil {
		t.Fatal(err)
	}
	return s
}

const hangUp = 0xff

// takingTurns has writers wait on a channel. One that waited for the pipe's own mutex would stop the test's clock.
type takingTurns struct {
	net.Conn
	turn chan struct{}
}

func (c takingTurns) Write(b []byte) (int, error) {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	return c.Conn.Write(b)
}

func ofMeters(count uint64) (items []*forward.Item) {
	for meter := range count {
		items = append(items, &forward.Item{Reading: &api.Reading{DevEui: meter, Offset: meter}})
	}
	return items
}

func fates(items []*forward.Item) map[forward.Fate]int {
	counts := map[forward.Fate]int{}
	for _, p := range items {
		counts[p.Fate()]++
	}
	return counts
}

func TestASlowBrokerIsNotTakenForADeadOne(t *testing.T) {
	for _, limit := range []struct {
		messages int
		in       time.Duration
	}{{1, 100 * time.Millisecond}, {1, 5 * time.Second}, {100, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			s, items := sessionWith(t, func(nth int) byte {
				if nth%limit.messages == 0 {
					time.Sleep(limit.in)
				}
				return packets.PubackSuccess
			}), ofMeters(300)
			if err := new(Broker).publish(t.Context(), s, items); err != nil || fates(items)[forward.Delivered] != len(items) {
				t.Errorf("at %d in %v, the fates are %v: %v", limit.messages, limit.in, fates(items), err)
			}
		})
	}
}

func TestADeadBrokerIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		never := func(int) byte { <-t.Context().Done(); return hangUp }
		busy, idle := sessionWith(t, never), sessionWith(t, never)
		for _, err := range []error{new(Broker).publish(t.Context(), busy, ofMeters(300)), idle.ping()} {
			if err == nil || !strings.Contains(err.Error(), "stopped answering") {
				t.Error(err)
			}
		}
	})
}

func TestAnswersThatCameBeforeAFailedWriteCount(t *testing.T) {
	s, items := sessionWith(t, func(nth int) byte { return []byte{0, 0, 0, hangUp}[nth] }), ofMeters(10)
	if err := new(Broker).publish(t.Context(), s, items); err == nil || fates(items)[forward.Delivered] != 3 {
		t.Errorf("the fates are %v: %v", fates(items), err)
	}
}

func TestARefusalThatMayBePartialLeavesTheReadingInDoubt(t *testing.T) {
	for _, code := range []byte{packets.PubackUnspecifiedError, packets.PubackImplementationSpecificError} {
		refuse := func(int) byte { return code }
		for s, risked := range map[*session]int{sessionInUse(t, refuse): 10, sessionWith(t, refuse): 1} {
			items := ofMeters(10)
			if err := new(Broker).publish(t.Context(), s, items); err == nil || fates(items)[forward.Unsure] != risked || fates(items)[forward.Unsent] != 10-risked {
				t.Errorf("after %#x, the fates are %v: %v", code, fates(items), err)
			}
		}
	}
}

func TestABrokerThatRefusesAllAndHangsUpLeavesNothingInDoubt(t *testing.T) {
	s, items := sessionWith(t, func(nth int) byte { return []byte{packets.PubackNotAuthorized, hangUp}[nth] }), ofMeters(10)
	if err := new(Broker).publish(t.Context(), s, items); err == nil || fates(items)[forward.Unsent] != len(items) {
		t.Errorf("the fates are %v: %v", fates(items), err)
	}
}

func TestAHangUpDoesNotHideTheRefusalBeforeIt(t *testing.T) {
	s, items := sessionInUse(t, func(nth int) byte { return []byte{packets.PubackNotAuthorized, hangUp}[nth] }), ofMeters(10)
	err := new(Broker).publish(t.Context(), s, items)
	if err == nil || !strings.Contains(err.Error(), "not authorized") || items[0].Fate() != forward.Unsent || fates(items)[forward.Unsure] != 9 {
		t.Errorf("the fates are %v: %v", fates(items), err)
	}
}

func TestAnAnswerThatCameBeforeAHangUpIsHeard(t *testing.T) {
	s := sessionWith(t, nil)
	s.fail(io.EOF)
	for range 64 { // a select chooses at random
		s.pongs <- struct{}{}
		if _, err := next(s, s.pongs); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAMetersNextReadingDoesNotOvertakeARefusedOne(t *testing.T) {
	s := sessionInUse(t, func(nth int) byte { return []byte{packets.PubackQuotaExceeded, 0, 0}[nth] })
	items := []*forward.Item{{Reading: &api.Reading{DevEui: 1}}, {Reading: &api.Reading{DevEui: 2}}, {Reading: &api.Reading{DevEui: 1}}}
	err := new(Broker).publish(t.Context(), s, items)
	if err == nil || items[0].Fate() != forward.Unsent || items[1].Fate() != forward.Delivered || items[2].Fate() != forward.Unsent {
		t.Errorf("fates %v, %v and %v: %v", items[0].Fate(), items[1].Fate(), items[2].Fate(), err)
	}
}

// A reset shows that the kernel has given the connection up, with whatever it had yet to send.
func TestAClosedConnectionSendsNothingLater(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ended := make(chan error, 1)
	go func() {
		far, err := listener.Accept()
		if err == nil {
			defer far.Close()
			_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
			_, err = io.Copy(io.Discard, far)
		}
		ended <- err
	}()
	broker, _ := New(Config{URL: "mqtt://" + listener.Addr().String(), Application: "a"})
	s, err := broker.open(t.Context(), "id", nil)
	if err != nil {
		t.Fatal(err)
	}
	s.close()
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
