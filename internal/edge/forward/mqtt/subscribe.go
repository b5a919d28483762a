package mqtt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

// Subscribe calls each with the topic of every message that matches a filter, until the
// connection ends. It calls ready once it listens, with an error if the broker has refused some of
// the filters. For a day after that, the broker keeps messages of QoS 1 and 2 for the same client id.
func (b *Broker) Subscribe(ctx context.Context, clientID string, filters []string, ready func(leftOut error), each func(topic string)) error {
	socket, err := b.dial(ctx)
	if err != nil {
		return fmt.Errorf("the broker at %s: %w", b.address, err)
	}
	defer socket.Close()
	alive, lose := context.WithCancelCause(ctx)
	defer lose(nil)
	client := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(socket), PacketTimeout: timeout, OnClientError: lose,
		OnServerDisconnect: func(d *paho.Disconnect) { lose(errors.New(d.Packet().Reason())) },
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
			each(p.Packet.Topic)
			return true, nil
		}},
	})
	user := b.url.User.Username()
	answer, err := client.Connect(alive, &paho.Connect{
		ClientID: clientID, KeepAlive: uint16(2 * timeout / time.Second), Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(24 * 60 * 60))},
		Username: user, UsernameFlag: user != "", Password: []byte(b.config.Password), PasswordFlag: b.config.Password != "",
	})
	if err != nil && answer != nil {
		err = errors.New((&packets.Connack{ReasonCode: answer.ReasonCode}).Reason())
	}
	var leftOut error
	if err == nil {
		leftOut, err = subscribeToAny(alive, client, filters)
	}
	if err == nil {
		ready(leftOut)
		<-alive.Done()
	}
	return fmt.Errorf("the broker at %s: %w", b.address, cmp.Or(err, context.Cause(alive)))
}

// subscribeToAny fails only if no filter is granted.
func subscribeToAny(ctx context.Context, client *paho.Client, filters []string) (leftOut, _ error) {
	request := new(paho.Subscribe)
	for _, filter := range filters {
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: filter, QoS: 1})
	}
	answer, err := client.Subscribe(ctx, request)
	if err == nil || answer == nil || len(answer.Reasons) != len(filters) {
		return nil, err
	}
	for i, reason := range answer.Reasons {
		if reason < packets.SubackUnspecifiederror {
			err = nil
		} else {
			leftOut = errors.Join(leftOut, fmt.Errorf("the broker refused the subscription to %s, with reason 0x%02x", filters[i], reason))
		}
	}
	return leftOut, err
}
