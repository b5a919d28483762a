//go:build integration

package forward_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

const awkward = `Süd "1"; \ <b>'--`

// label gives each meter but the first an id, and tags.
func (c *cluster) label(meters uint32) {
	list := "dev_eui,serial,district\n"
	for meter := uint32(1); meter < meters; meter++ {
		list += fmt.Sprintf("0x%v,%s,\"%s\"\n", fleet.EUI(meter), externalID(meter), strings.ReplaceAll(awkward, `"`, `""`))
	}
	c.reweave("meters", "set", "--list", file(c.t, "labels.csv", list), "--id-column", "serial", "--tag-column", "district", "--tag", "wave=3")
}

// With five nodes, most readings come from a node that has no replica of their meter's home.
func TestLabelsGoWhereverTheEUIGoes(t *testing.T) {
	t.Parallel()
	const meters = 60
	c, db, broker, kafka := startClusterOf(t, localcluster.Config{Nodes: 5}), startPostgres(t), startMosquitto(t), startKafka(t)
	db.exec(secondTables)
	published, topic := broker.subscribe(t), follow(t, kafka.ListenAddrs())
	c.register(meters)
	c.label(meters)
	c.forward("postgres", db.url)
	c.forward("mqtt", broker.url())
	c.forward("kafka", kafka.ListenAddrs()[0], "--user", "ops")
	stop := c.send(meters, 200)
	await.Until(t, "a reading of each meter", func() bool { return c.acked.Load() > meters })
	c.nodes[4].Kill()
	await.Until(t, "more", func() bool { return c.acked.Load() > 8*meters })
	sent := stop()

	ids := map[string]string{}
	for meter := uint32(1); meter < meters; meter++ {
		ids[fleet.EUI(meter).String()] = externalID(meter)
	}
	expect := func(where string, want int, lines []string) {
		t.Helper()
		if len(lines) != want {
			t.Errorf("%s has %d lines, want %d", where, len(lines), want)
		}
		for _, line := range lines {
			var got struct {
				EUI        string            `json:"dev_eui"`
				ID         string            `json:"external_id"`
				Tags       map[string]string `json:"tags"`
				DeviceInfo *struct {
					DevEui, DeviceName string
					Tags               map[string]string
				}
			}
			if check(json.Unmarshal([]byte(line), &got)); got.DeviceInfo != nil {
				got.EUI, got.ID, got.Tags = got.DeviceInfo.DevEui, got.DeviceInfo.DeviceName, got.DeviceInfo.Tags
				maps.DeleteFunc(got.Tags, func(name, _ string) bool { return strings.HasPrefix(name, "reweave") })
			}
			var tags map[string]string
			if ids[got.EUI] != "" {
				tags = map[string]string{"district": awkward, "wave": "3"}
			}
			if got.EUI == "" || got.ID != ids[got.EUI] || !maps.Equal(got.Tags, tags) {
				t.Fatalf("%s has %s", where, line)
			}
		}
	}
	printed := func(args ...string) []string { return strings.Split(strings.TrimSpace(c.reweave(args...)), "\n") }
	db.awaitCount(t, sent, "reweave_readings")
	expect("the table", sent, db.texts("SELECT row_to_json(r)::text FROM reweave_readings r"))
	await.Until(t, "the messages and records", func() bool { return len(published()) == sent && topic.count() == sent })
	var messages, records []string
	for _, value := range topic.values {
		records = append(records, string(value))
	}
	for _, m := range published() {
		messages = append(messages, string(m.Payload))
	}
	expect("MQTT", sent, messages)
	expect("Kafka", sent, records)
	expect("tail", sent, printed("tail", "--no-follow"))
	audit := printed("tail", "--no-follow", "--audit")
	expect("the audit", max(sent, len(audit)), audit)
	expect("the export", meters, printed("meters", "export", "--json"))
	expect("meters show", 1, printed("meters", "show", externalID(7), "--json"))
	expect("meters history", 1, printed("meters", "history", externalID(7), "--json"))
	for _, from := range [][]string{nil, {"--postgres", db.url}} {
		if story := c.reweave(append([]string{"explain", externalID(7), "1"}, from...)...); !strings.Contains(story, "external id is "+externalID(7)) {
			t.Errorf("explain %v says %s", from, story)
		}
	}

	c.reweave("meters", "erase", externalID(7), "--yes")
	must(c.admin.PutMeters(t.Context(), registered(7)))
	delete(ids, fleet.EUI(7).String())
	expect("an erased meter that is registered again", 1, printed("meters", "show", fleet.EUI(7).String(), "--json"))
	await.Until(t, "every replica to forget", func() bool {
		labels := must(c.admin.Labels(t.Context(), uint64(fleet.EUI(7))))[0]
		return labels.ExternalId == "" && labels.Tags == nil
	})
}
