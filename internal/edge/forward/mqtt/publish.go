package mqtt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/uplink"
)

// publish sends items in order, with a window of them in flight. After a
// refusal it sends no more, but hears the answers to those in flight. A meter has
// only one in flight, or its next reading would overtake one that is refused.
func (b *Broker) publish(ctx context.Context, s *session, items []*forward.Item) (refused error) {
	defer s.awaitAnswers(ctx)()
	inFlight, meters := map[uint16]*forward.Item{}, map[uint64]bool{}
	var out bytes.Buffer
	var payload []byte
	for len(items)+len(inFlight) > 0 {
		window := s.window
		if !s.trusted {
			window = 1
		}
		// Answers that have come are taken first, so that one write refills the window.
		if len(s.acks) == 0 && len(items) > 0 && len(inFlight) < window && !meters[items[0].Reading.DevEui] {
			due, err := b.config.Pace.Take(ctx, ofOtherMeters(items[:min(len(items), window-len(inFlight))], meters))
			if err != nil {
				return err
			} else if lost := context.Cause(s.alive); lost != nil {
				items, refused = nil, lost
				continue
			} else if forward.AnyAged(items[:due]) { // the broker has paused, or this process has
				items, refused = withoutErased(ctx, items)
				continue
			}
			for out.Reset(); due > 0; items, due = items[1:], due-1 {
				id := s.nextID()
				topic := topicOf(b.config.Application, items[0].Reading.DevEui)
				payload = uplink.Append(payload[:0], b.config.Application, items[0].Reading, items[0].Replay)
				size, err := (&packets.Publish{QoS: 1, PacketID: id, Topic: topic, Payload: payload}).WriteTo(&out)
				if err != nil {
					return err
				}
				if size > s.maxBytes {
					out.Truncate(out.Len() - int(size))
					items, refused = nil, fmt.Errorf("a message has %d bytes, and the broker takes at most %d", size, s.maxBytes)
					break
				}
				inFlight[id], meters[items[0].Reading.DevEui] = items[0], true
				items[0].SetFate(forward.Unsure)
			}
			if _, err := s.socket.Write(out.Bytes()); err != nil {
				items, refused = nil, err // and the answers that came before the failure still count
			}
			continue
		}
		ack, open := <-s.acks
		if !open {
			return cmp.Or(refused, context.Cause(s.alive)) // a refusal may be why the broker hung up
		}
		p := inFlight[ack.PacketID]
		if p == nil {
			return errors.New("the broker acknowledges a message that it was not sent")
		}
		delete(inFlight, ack.PacketID)
		delete(meters, p.Reading.DevEui)
		if err := b.noteAnswer(p, ack); err != nil {
			items, refused = nil, err
		} else {
			s.trusted = true
		}
	}
	return refused
}

// withoutErased returns the items that may still be published, which are none if the cluster cannot say.
func withoutErased(ctx context.Context, items []*forward.Item) (left []*forward.Item, _ error) {
	if err := forward.Recheck(ctx, items); err != nil {
		return nil, err
	}
	for _, p := range items {
		if p.Reading.Erased {
			p.SetFate(forward.Delivered)
		} else {
			left = append(left, p)
		}
	}
	return left, nil
}

func topicOf(application string, meter uint64) string {
	return "application/" + application + "/device/" + frame.EUI64(meter).String() + "/event/up"
}

// noteAnswer sets an item's fate, and returns an error unless it is delivered.
func (b *Broker) noteAnswer(p *forward.Item, ack *packets.Puback) error {
	switch code := ack.ReasonCode; {
	case refusesWhole(code):
		p.SetFate(forward.Unsent)
		return fmt.Errorf("the broker refuses a message: %s", ack.Reason())
	case code >= packets.PubackUnspecifiedError:
		return fmt.Errorf("the broker refuses a message, which is in doubt since some subscribers may have it: %#x %s", code, ack.Reason())
	case code == packets.PubackNoMatchingSubscribers && !b.config.AllowUnsubscribed:
		p.SetFate(forward.Unsent)
		return fmt.Errorf("nobody subscribes to meter %016x, so readings wait (see --allow-unsubscribed)", p.Reading.DevEui)
	}
	p.SetFate(forward.Delivered)
	return nil
}

// refusesWhole knows the reasons that are about the publisher or the message, and so come before any subscriber has it.
// The others say nothing of that: RabbitMQ gives 0x83 if one queue is full, though the rest have taken the message.
func refusesWhole(reason byte) bool {
	switch reason {
	case packets.PubackNotAuthorized, packets.PubackTopicNameInvalid, packets.PubackPacketIdentifierInUse, packets.PubackQuotaExceeded, packets.PubackPayloadFormatInvalid:
		return true
	}
	return false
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
