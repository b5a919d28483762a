package mqtt

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/internal/forward"
)

// maxInFlight bounds what a lost connection leaves in doubt. A broker may set less.
const maxInFlight = 256

// session is one MQTT connection that only publishes. It uses paho's packets but
// not its client, which wakes several goroutines for each acknowledged message
// and cannot reach the rate that a fleet needs.
type session struct {
	socket net.Conn
	window int
	// A broker hangs up on a larger message, which would put all in flight in doubt.
	maxBytes int64
	acks     chan *packets.Puback
	pongs    chan struct{}
	lastID   uint16
	alive    context.Context // ends with the cause of the failure
}

// openSession logs in over a socket.
func openSession(socket net.Conn, login *packets.Connect) (*session, error) {
	s := &session{socket: socket, window: maxInFlight, maxBytes: math.MaxInt64, acks: make(chan *packets.Puback, maxInFlight), pongs: make(chan struct{}, 1)}
	in := bufio.NewReader(socket)
	if err := s.send(login); err != nil {
		return nil, err
	}
	_ = socket.SetReadDeadline(time.Now().Add(timeout)) // fails only if closed, as the read then does
	answer, err := packets.ReadPacket(in)
	if err != nil {
		return nil, fmt.Errorf("no answer in MQTT 5: %w", err)
	}
	ack, ok := answer.Content.(*packets.Connack)
	switch {
	case !ok:
		return nil, fmt.Errorf("a %s in place of a CONNACK", answer.PacketType())
	case ack.ReasonCode != packets.ConnackSuccess:
		return nil, fmt.Errorf("refused: %s", ack.Reason())
	case ack.Properties.MaximumQOS != nil && *ack.Properties.MaximumQOS == 0:
		return nil, errors.New("the broker allows only QoS 0, which acknowledges nothing")
	case ack.Properties.ReceiveMaximum != nil:
		s.window = min(s.window, int(*ack.Properties.ReceiveMaximum))
	}
	if most := ack.Properties.MaximumPacketSize; most != nil {
		s.maxBytes = int64(*most)
	}
	pingEvery := timeout / 2
	if seconds := ack.Properties.ServerKeepAlive; seconds != nil && *seconds > 0 {
		pingEvery = min(pingEvery, time.Duration(*seconds)*time.Second/2)
	}
	var lose context.CancelCauseFunc
	s.alive, lose = context.WithCancelCause(context.Background())
	go func() {
		lose(fmt.Errorf("the connection to the broker is lost: %w", s.listen(in)))
		close(s.acks)
		socket.Close()
	}()
	go func() { // ends with the socket
		for time.Sleep(pingEvery); s.send(&packets.Pingreq{}) == nil; {
			time.Sleep(pingEvery)
		}
	}()
	return s, nil
}

func (s *session) send(p packets.Packet) error {
	var b bytes.Buffer
	if _, err := p.WriteTo(&b); err != nil {
		return err
	}
	return s.write(b.Bytes())
}

// write takes whole packets, so that goroutines may share the socket.
func (s *session) write(b []byte) error {
	_ = s.socket.SetWriteDeadline(time.Now().Add(timeout)) // fails only if closed, as the write then does
	_, err := s.socket.Write(b)
	return err
}

func (s *session) listen(in *bufio.Reader) error {
	for {
		if in.Buffered() == 0 {
			_ = s.socket.SetReadDeadline(time.Now().Add(2 * timeout)) // as above
		}
		packet, err := packets.ReadPacket(in)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return errors.New("it hung up, as when it stops, or another client has the same id or user name")
		} else if err != nil {
			return err
		}
		switch p := packet.Content.(type) {
		case *packets.Disconnect:
			return fmt.Errorf("it disconnects: %s", p.Reason())
		case *packets.Pingresp:
			select {
			case s.pongs <- struct{}{}:
			default:
			}
		case *packets.Puback:
			select {
			case s.acks <- p:
			default:
				return errors.New("the broker acknowledges more than it was sent")
			}
		}
	}
}

// ping sees whether the broker still serves the connection.
func (s *session) ping() error {
	if len(s.pongs) > 0 {
		<-s.pongs
	}
	if s.send(&packets.Pingreq{}) != nil {
		s.socket.Close()
	}
	select {
	case <-s.pongs:
		return nil
	case <-s.alive.Done(): // at the latest by listen's deadline
		return context.Cause(s.alive)
	}
}

// publish sends items in order, with a window of them in flight. After a
// refusal it sends no more, but hears the answers to those in flight. A meter has
// only one in flight, or its next reading would overtake one that is refused.
func (s *session) publish(ctx context.Context, config *Config, items []*forward.Item) (refused error) {
	inFlight, meters := map[uint16]*forward.Item{}, map[uint64]bool{}
	var out bytes.Buffer
	silence := time.NewTimer(timeout)
	defer silence.Stop()
	for len(items)+len(inFlight) > 0 {
		// Answers that have come are taken first, so that one write refills the window.
		if len(s.acks) == 0 && len(items) > 0 && len(inFlight) < s.window && !meters[items[0].Reading.DevEui] {
			due, err := config.Pace.Take(ctx, ofOtherMeters(items[:min(len(items), s.window-len(inFlight))], meters))
			if err != nil {
				return err
			}
			for out.Reset(); due > 0; items, due = items[1:], due-1 {
				s.lastID = s.lastID%0xffff + 1
				topic, payload := message(config.Application, items[0].Reading, items[0].Replay)
				size, err := (&packets.Publish{QoS: 1, PacketID: s.lastID, Topic: topic, Payload: payload}).WriteTo(&out)
				if err != nil {
					return err
				}
				if size > s.maxBytes {
					out.Truncate(out.Len() - int(size))
					items, refused = nil, fmt.Errorf("a message has %d bytes, and the broker takes at most %d", size, s.maxBytes)
					break
				}
				inFlight[s.lastID], meters[items[0].Reading.DevEui] = items[0], true
				items[0].SetFate(forward.Unsure)
			}
			if err := s.write(out.Bytes()); err != nil {
				return cmp.Or(context.Cause(s.alive), err)
			}
			silence.Reset(timeout)
			continue
		}
		select {
		case ack, open := <-s.acks:
			if !open {
				return context.Cause(s.alive)
			}
			p := inFlight[ack.PacketID]
			if p == nil {
				return errors.New("the broker acknowledges a message that it was not sent")
			}
			delete(inFlight, ack.PacketID)
			delete(meters, p.Reading.DevEui)
			switch {
			case ack.ReasonCode >= packets.PubackUnspecifiedError:
				p.SetFate(forward.Unsent)
				items, refused = nil, fmt.Errorf("the broker refuses a message: %s", ack.Reason())
			case ack.ReasonCode == packets.PubackNoMatchingSubscribers && !config.AllowUnsubscribed:
				p.SetFate(forward.Unsent)
				items, refused = nil, fmt.Errorf("nobody subscribes to meter %016x, so readings wait (see --allow-unsubscribed)", p.Reading.DevEui)
			default:
				p.SetFate(forward.Delivered)
			}
		case <-silence.C:
			return fmt.Errorf("the broker has not acknowledged in %v", timeout)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return refused
}

// ofOtherMeters counts the first items that are each of a different meter, and of none of those that are busy.
func ofOtherMeters(items []*forward.Item, busy map[uint64]bool) int {
	seen := make(map[uint64]bool, len(items))
	for n, p := range items {
		if busy[p.Reading.DevEui] || seen[p.Reading.DevEui] {
			return n
		}
		seen[p.Reading.DevEui] = true
	}
	return len(items)
}

func (s *session) close() {
	_ = s.send(&packets.Disconnect{}) // a courtesy
	s.socket.Close()
}
