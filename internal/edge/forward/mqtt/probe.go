package mqtt

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const (
	// probes is well over the 1,000 messages that Mosquitto keeps for a subscriber by default.
	probes      = 5000
	probeBytes  = 500 // about a reading's, since a limit may be on bytes
	probeTopics = "reweave/probe/"
	// A probe fills the queue of any absent subscriber to all topics, so one that has found a limit is not soon repeated.
	reprobeAfter = 30 * time.Second
	afterQuota   = 5 * time.Millisecond
	nudgeEvery   = 200 * time.Millisecond
)

var errLossy = errors.New("it acknowledges messages and then drops them")

// probe is a subscriber that falls behind on purpose, to see whether the broker keeps its messages. Nothing else would show:
// the broker acknowledges a message that it drops like any other. Messages are numbered and come in order, so a gap proves a drop.
type probe struct {
	*session
	topic    string
	received <-chan *packets.Publish
	sent     int
	taken    []int // the numbers that the broker has acknowledged
}

// prove runs a probe, unless the broker has passed one and cannot have restarted since. It also learns whether the broker tells of its drops.
func (b *Broker) prove(ctx context.Context) error {
	if b.config.Lossy || b.proved.Load() {
		return nil
	} else if time.Since(b.disprovedAt) < reprobeAfter {
		return b.disproof
	}
	id, received := randomClientID(), make(chan *packets.Publish, 2*probes)
	s, err := b.open(ctx, id, func(p *packets.Publish) { offer(received, p) })
	if err != nil {
		return err
	}
	defer s.close()
	b.config.Log.Info("testing whether the broker keeps a slow subscriber's messages", "messages", probes)
	if err := (&probe{session: s, topic: probeTopics + id, received: received}).run(ctx); errors.Is(err, errLossy) {
		b.disprovedAt, b.disproof = time.Now(), fmt.Errorf("%w. Lift its limit on queued messages (in Mosquitto, set max_queued_messages 0), or accept such losses with --lossy-broker", err)
		return b.disproof
	} else if err != nil {
		return fmt.Errorf("cannot test whether it keeps a slow subscriber's messages: %w. The forwarder must be allowed to publish and subscribe to %s#, unless you give --lossy-broker", err, probeTopics)
	}
	b.countsDrops = s.subscribe(ctx, 0, droppedTopic, uptimeTopic) == nil // tried here, since a broker may hang up on it
	b.proved.Store(true)
	return nil
}

func (p *probe) run(ctx context.Context) error {
	if err := p.subscribe(ctx, 1, p.topic); err != nil {
		return err
	}
	defer p.awaitAnswers(ctx)()
	if err := p.publish(probes); err != nil {
		return err
	}
	return p.catchUp()
}

// publish sends the next numbers until the broker has taken so many. A broker answers in order.
func (p *probe) publish(count int) error {
	wanted, takenAt := len(p.taken)+count, time.Now()
	for number := p.sent; len(p.taken) < wanted; number++ {
		for ; p.sent < number+min(p.window, wanted-len(p.taken)); p.sent++ {
			_ = p.send(&packets.Publish{QoS: 1, PacketID: p.nextID(), Topic: p.topic, Payload: fmt.Appendf(nil, "%0*d", probeBytes, p.sent)}) // listen meets the failure too
		}
		switch ack, err := next(p.session, p.acks); {
		case err != nil:
			return err
		case ack.ReasonCode == packets.PubackSuccess:
			p.taken, takenAt = append(p.taken, number), time.Now()
		case ack.ReasonCode == packets.PubackQuotaExceeded && time.Since(takenAt) < answerPatience: // a limit on the rate
			time.Sleep(afterQuota)
		default:
			return fmt.Errorf("it refuses a message: %s", ack.Reason())
		}
	}
	return nil
}

// catchUp takes the messages that have waited. When none comes it sends another, which shows a gap at the end.
func (p *probe) catchUp() error {
	for kept, heardAt := 0, time.Now(); kept < probes; {
		select {
		case message := <-p.received:
			if number, _ := strconv.Atoi(string(message.Payload)); number > p.taken[kept] {
				return fmt.Errorf("%w: a subscriber that fell %d behind lost some", errLossy, probes)
			} else if number == p.taken[kept] { // or else it is sent again
				kept, heardAt = kept+1, time.Now()
			}
			p.watchdog.heard(true)
			_ = p.send(&packets.Puback{PacketID: message.PacketID}) // listen meets the failure too
		case <-time.After(nudgeEvery):
			if time.Since(heardAt) > answerPatience || kept == 0 && time.Since(heardAt) > idlePatience {
				return errors.New("it does not pass the test's messages on")
			} else if err := p.publish(1); err != nil {
				return err
			}
		}
	}
	return nil
}
