//go:build integration

package forward_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// Three reports are of one age, so they would share a batch. The second one's time is a guess.
func TestEveryTargetIsToldThatAReadingsTimeIsAGuess(t *testing.T) {
	t.Parallel()
	c, broker, db, kafka := startCluster(t), startMosquitto(t), startPostgres(t), startKafka(t)
	c.register(1)
	published := broker.subscribe(t)
	c.forward("mqtt", broker.url())
	c.forward("postgres", db.url)
	c.forward("kafka", kafka.ListenAddrs()[0], "--user", "ops")
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	for i, offer := range []func(*api.Report, time.Time) error{station.Offer, station.OfferUncertain, station.Offer} {
		check(offer(&api.Report{Id: uint64(i), Frame: onAir(0, uint32(1+i))}, time.Now().Add(-time.Minute)))
	}

	db.awaitCount(t, 3, "reweave_readings WHERE time_uncertain = (fcnt = 2)")
	wantInSecond := func(flag, counter string, lines []string) {
		t.Helper()
		if len(lines) != 3 {
			t.Errorf("got %q", lines)
		}
		for _, line := range lines {
			if strings.Contains(line, flag) != strings.Contains(line, fmt.Sprintf("%q:2,", counter)) {
				t.Errorf("%s is wrong in %s", flag, line)
			}
		}
	}
	topic := must(kgo.NewClient(kgo.SeedBrokers(kafka.ListenAddrs()...), kgo.ConsumeTopics("reweave.readings"), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.SASL(scram.Auth{User: "ops", Pass: "secret-word"}.AsSha512Mechanism())))
	defer topic.Close()
	var records, messages []string
	for len(records) < 3 {
		topic.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) { records = append(records, string(r.Value)) })
	}
	wantInSecond(`"time_uncertain":true`, "fcnt", records)
	await.Until(t, "the messages", func() bool { return len(published()) == 3 })
	for _, m := range published() {
		messages = append(messages, string(m.Payload))
	}
	wantInSecond(`"reweaveTimeUncertain":"true"`, "fCnt", messages)
	wantInSecond(`"time_uncertain":true`, "fcnt", strings.Fields(c.reweave("tail", "--no-follow")))
	wantInSecond(`"time_uncertain":true`, "fcnt", strings.Fields(c.reweave("tail", "--no-follow", "--audit")))
	if history := c.reweave("meters", "history", fleet.EUI(0).String()); !strings.Contains(history, "only guesses") {
		t.Errorf("the meter's history is:\n%s", history)
	}
}
