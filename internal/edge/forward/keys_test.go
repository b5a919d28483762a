//go:build integration

package forward_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestNoTargetGetsAnErasedMetersReadingsAndNoneIsHeldUpByThem(t *testing.T) {
	t.Parallel()
	c, server, broker, db, kafka := startCluster(t), semtechtest.NewNetworkServer(t), startMosquitto(t), startPostgres(t), startKafka(t)
	targets := map[string][]string{"network-server": {server.Address()}, "mqtt": {broker.url()}, "postgres": {db.url}, "kafka": {kafka.ListenAddrs()[0], "--user", "ops"}}
	for name := range targets {
		c.reweave("consumers", "register", consumerName+"/"+name)
	}
	c.fiveMeters()(0)
	c.readings(5)
	c.reweave("meters", "erase", fleet.EUI(2).String())
	published, topic := broker.subscribe(t), follow(t, kafka.ListenAddrs())
	for name, args := range targets {
		c.forward(append([]string{name}, args...)...)
		await.Until(t, name+" to confirm all", func() bool { return c.unconfirmed(name) == 0 && len(c.inDoubt(name)) == 0 })
	}
	await.Until(t, "the other four readings", func() bool { return len(published()) == 4 && topic.count() == 4 && len(server.Record().Uplinks) == 4 })
	db.awaitCount(t, 4, "reweave_readings")
}

// A relay sends a reading of its own, and then passes on another device's uplink.
func TestEveryTargetGetsTheCiphertextAndTellsARelayedFrameFromAReading(t *testing.T) {
	t.Parallel()
	c, server, broker, db, kafka := startCluster(t), semtechtest.NewNetworkServer(t), startMosquitto(t), startPostgres(t), startKafka(t)
	relay := frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1, 2}, AppSKey: frame.Key{3, 4}}
	must(c.admin.PutMeters(t.Context(), &api.Meter{DevEui: 1, DevAddr: uint32(relay.Addr), NwkSKey: relay.NwkSKey[:], AppSKey: relay.AppSKey[:]}))
	published := broker.subscribe(t)
	c.forward("network-server", server.Address())
	c.forward("mqtt", broker.url())
	c.forward("postgres", db.url)
	c.forward("kafka", kafka.ListenAddrs()[0], "--user", "ops")

	own := must(frame.AppendPHYPayload(nil, &relay, frame.Uplink{FCnt: 1, Header: frame.Header{Port: 1}, Payload: []byte("its own reading")}))
	passedOn := must(frame.AppendPHYPayload(nil, &relay, frame.Uplink{FCnt: 2, Header: frame.Header{Port: frame.RelayPort}, Payload: []byte("another's uplink")}))
	ciphertext, fingerprint := own[9:len(own)-4], relay.AppSKey.Fingerprint().String()
	gateway := c.startGateway(0x00800000a0000001, server.Address())
	gateway.Push(semtechtest.Heard(own, 1, 1, 868.1), semtechtest.Heard(passedOn, 1, 2, 868.1))

	await.Until(t, "the network server to get the relayed frame", func() bool {
		return slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return bytes.Equal(u.Data, passedOn) })
	})
	db.awaitCount(t, 1, fmt.Sprintf(`reweave_readings WHERE fcnt = 1 AND ciphertext = '\x%x' AND app_s_key_fingerprint = '%s' AND NOT relayed`, ciphertext, fingerprint))
	db.awaitCount(t, 1, "reweave_readings WHERE fcnt = 2 AND relayed AND payload = '' AND app_s_key_fingerprint IS NULL")

	topic := must(kgo.NewClient(kgo.SeedBrokers(kafka.ListenAddrs()...), kgo.ConsumeTopics("reweave.readings"), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.SASL(scram.Auth{User: "ops", Pass: "secret-word"}.AsSha512Mechanism())))
	defer topic.Close()
	var records []*kgo.Record
	for len(records) < 2 {
		records = append(records, topic.PollFetches(t.Context()).Records()...)
	}
	wantIn := func(message []byte, parts ...string) {
		t.Helper()
		for _, part := range parts {
			if !strings.Contains(string(message), part) {
				t.Errorf("%s lacks %s", message, part)
			}
		}
	}
	encoded := base64.StdEncoding.EncodeToString(ciphertext)
	wantIn(records[0].Value, `"ciphertext":"`+encoded+`"`, `"app_s_key_fingerprint":"`+fingerprint+`"`, `"relayed":false`)
	wantIn(records[1].Value, `"payload":""`, `"relayed":true`)
	await.Until(t, "both messages", func() bool { return len(published()) == 2 })
	wantIn(published()[0].Payload, `"reweaveCiphertext":"`+encoded+`"`, `"reweaveAppSKeyFingerprint":"`+fingerprint+`"`)
	wantIn(published()[1].Payload, `"reweaveRelayed":"true"`, `"data":""`)
}
