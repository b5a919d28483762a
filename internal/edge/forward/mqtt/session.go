package mqtt

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const (
	// maxInFlight bounds what a lost connection leaves in doubt. A broker may set less.
	maxInFlight = 256
	// idlePatience ends a connection whose pings go unanswered, before readings are put into it.
	idlePatience = 20 * time.Second
	// answerPatience is far longer, since hanging up puts all in flight in doubt, and a broker that limits its clients may pause for a minute.
	answerPatience = 2 * time.Minute
	partingWait    = time.Second
)

// session is one MQTT connection. It uses paho's packets but not its client, which wakes
// several goroutines for each acknowledged message and cannot reach the rate that a fleet needs.
type session struct {
	socket net.Conn
	window int
	// trusted is set once the broker has taken a reading, and until then only one is in flight. A refusal can put a whole
	// window in doubt: it may be partial, or the broker may hang up after it, as Mosquitto 2.0 does if its queues have no limit.
	trusted bool
	// A broker hangs up on a larger message, which would put all in flight in doubt.
	maxBytes int64
	retains  bool
	acks     chan *packets.Puback
	pongs    chan struct{}
	subacks  chan *packets.Suback
	lastID   uint16
	watchdog watchdog
	alive    context.Context // ends with the cause of the failure
	lose     context.CancelCauseFunc
}

// watchdog measures a broker's silence from its last answer, so a slow one may take any time over a window.
type watchdog struct {
	mu    sync.Mutex
	timer *time.Timer
	owed  bool // the broker has requests to answer, and nothing else counts as a sign of life
}

func (w *watchdog) expect(answers bool) {
	w.mu.Lock()
	w.owed = answers
	w.mu.Unlock()
	w.heard(true)
}

func (w *watchdog) heard(answer bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.owed {
		w.timer.Reset(idlePatience)
	} else if answer {
		w.timer.Reset(answerPatience)
	}
}

// openSession logs in over a socket, which it closes if that fails. received is given the messages of any subscription, and must not wait.
func openSession(ctx context.Context, socket net.Conn, login *packets.Connect, received func(*packets.Publish)) (*session, error) {
	s := &session{socket: socket, window: maxInFlight, maxBytes: math.MaxInt64,
		acks: make(chan *packets.Puback, maxInFlight), pongs: make(chan struct{}, 1), subacks: make(chan *packets.Suback, 1)}
	s.alive, s.lose = context.WithCancelCause(context.Background())
	s.watchdog.timer = time.AfterFunc(answerPatience, func() { s.fail(errors.New("it has stopped answering")) })
	defer s.awaitAnswers(ctx)()
	in := bufio.NewReader(socket)
	pingEvery, err := s.logIn(in, login)
	if err != nil {
		s.fail(err)
		return nil, err
	}
	go func() {
		s.fail(s.listen(in, received))
		s.watchdog.timer.Stop()
		close(s.acks)
	}()
	go func() {
		for ticks := time.Tick(pingEvery); ; {
			select {
			case <-ticks:
				_ = s.send(&packets.Pingreq{}) // listen meets the failure too
			case <-s.alive.Done():
				return
			}
		}
	}()
	return s, nil
}

func (s *session) logIn(in io.Reader, login *packets.Connect) (pingEvery time.Duration, _ error) {
	if err := s.send(login); err != nil {
		return 0, err
	}
	answer, err := packets.ReadPacket(in)
	if err != nil {
		return 0, fmt.Errorf("no answer in MQTT 5: %w", err)
	}
	ack, ok := answer.Content.(*packets.Connack)
	switch {
	case !ok:
		return 0, fmt.Errorf("a %s in place of a CONNACK", answer.PacketType())
	case ack.ReasonCode != packets.ConnackSuccess:
		return 0, fmt.Errorf("refused: %s", ack.Reason())
	case ack.Properties.MaximumQOS != nil && *ack.Properties.MaximumQOS == 0:
		return 0, errors.New("the broker allows only QoS 0, which acknowledges nothing")
	case ack.Properties.ReceiveMaximum != nil:
		s.window = min(s.window, max(1, int(*ack.Properties.ReceiveMaximum)))
	}
	if most := ack.Properties.MaximumPacketSize; most != nil {
		s.maxBytes = int64(*most)
	}
	s.retains = ack.Properties.RetainAvailable == nil || *ack.Properties.RetainAvailable != 0
	pingEvery = idlePatience / 4
	if seconds := ack.Properties.ServerKeepAlive; seconds != nil && *seconds > 0 {
		pingEvery = min(pingEvery, time.Duration(*seconds)*time.Second/2)
	}
	return pingEvery, nil
}

// fail ends the connection, and so any read or write that waits.
func (s *session) fail(cause error) {
	s.lose(fmt.Errorf("the connection to the broker is lost: %w", cause))
	s.socket.Close()
}

// awaitAnswers marks a time in which the broker owes some. If ctx ends meanwhile, so does the connection.
func (s *session) awaitAnswers(ctx context.Context) (done func()) {
	s.watchdog.expect(true)
	stop := context.AfterFunc(ctx, func() { s.fail(ctx.Err()) })
	return func() {
		stop()
		s.watchdog.expect(false)
	}
}

// send writes a whole packet in one call, so that goroutines may share the socket.
func (s *session) send(p packets.Packet) error {
	var b bytes.Buffer
	if _, err := p.WriteTo(&b); err != nil {
		return err
	}
	_, err := s.socket.Write(b.Bytes())
	return err
}

func (s *session) nextID() uint16 {
	s.lastID = s.lastID%math.MaxUint16 + 1
	return s.lastID
}

func (s *session) listen(in *bufio.Reader, received func(*packets.Publish)) error {
	for {
		packet, err := packets.ReadPacket(in)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return errors.New("it hung up, as when it stops, or another client has the same id or user name")
		} else if err != nil {
			return err
		}
		s.watchdog.heard(packet.Type == packets.PUBACK)
		switch p := packet.Content.(type) {
		case *packets.Disconnect:
			return fmt.Errorf("it disconnects: %s", p.Reason())
		case *packets.Pingresp:
			offer(s.pongs, struct{}{})
		case *packets.Suback:
			offer(s.subacks, p)
		case *packets.Publish:
			received(p)
		case *packets.Puback:
			if !offer(s.acks, p) {
				return errors.New("the broker acknowledges more than it was sent")
			}
		}
	}
}

func offer[T any](to chan<- T, value T) (taken bool) {
	select {
	case to <- value:
		return true
	default:
		return false
	}
}

// next returns what listen passes on next, or why the connection has ended.
func next[T any](s *session, from <-chan T) (value T, _ error) {
	var answered bool
	select {
	case value, answered = <-from:
	case <-s.alive.Done():
		if len(from) > 0 { // it came first, and may say why the broker hung up
			value, answered = <-from
		}
	}
	if !answered {
		return value, context.Cause(s.alive)
	}
	return value, nil
}

// ping sees whether the broker still serves the connection.
func (s *session) ping() error {
	if len(s.pongs) > 0 {
		<-s.pongs
	}
	_ = s.send(&packets.Pingreq{}) // listen meets the failure too
	_, err := next(s, s.pongs)
	return err
}

// subscribe fails unless the broker grants every topic at that QoS.
func (s *session) subscribe(ctx context.Context, qos byte, topics ...string) error {
	defer s.awaitAnswers(ctx)()
	request := &packets.Subscribe{PacketID: s.nextID()}
	for _, topic := range topics {
		request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: topic, QoS: qos})
	}
	_ = s.send(request) // listen meets the failure too
	answer, err := next(s, s.subacks)
	if err != nil {
		return err
	}
	for i, granted := range answer.Reasons {
		if granted != qos {
			return fmt.Errorf("it refuses a subscription: %s", answer.Reason(i))
		}
	}
	return nil
}

// close lets the broker hang up first, so that one which limits connections has room for the next.
func (s *session) close() {
	_ = s.socket.SetDeadline(time.Now().Add(partingWait)) // fails only if closed
	_ = s.send(&packets.Disconnect{})                     // listen meets the failure too
	<-s.alive.Done()
	s.socket.Close()
}
