package formats

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/kafka"
	"fernmoor.example/reweave/internal/ops/metersync"
	"fernmoor.example/reweave/internal/ops/pilot"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard"
)

// What the tools store outside a node, as the third release wrote it.
const (
	syncState     = `{"version":1,"id":"reweaveABCDEFGHIJKLMNOP","application":"gas","offset":7000}` + "\n"
	kafkaPosition = `{"version":1,"cluster":"abcd","cursors":{"0":5,"2":281474976710660}}`
	kafkaReading  = `{"shard":0,"feed_offset":"4","time":"2027-01-05T12:00:00.25Z","dev_eui":"70b3d57ed0000001","dev_addr":"26011f2a",` +
		`"session":"0000000000000abc","fcnt":70000,"fport":2,"confirmed":true,"recovered":true,"payload":"AQID","stations":["00800000a0001234"]}`
	barredNodes = `{"version":1,"cluster":%q,"words":{"node:1":{"from":{"identity":"node:1","serial":"6b3c","issued_unix":1799000000},` +
		`"barred":[{"identity":"node:3","issued_up_to_unix":99999999999}]}}}`
)

// emptyServer notes where each listing begins.
type emptyServer struct {
	metersync.Server
	asked []string
}

func (s *emptyServer) List(_ context.Context, application string, offset int) ([]metersync.Device, error) {
	s.asked = append(s.asked, fmt.Sprint(application, "@", offset))
	return nil, nil
}

func TestSyncResumesFromTheStoredState(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "state"), new(emptyServer)
	must(0, os.WriteFile(path, []byte(syncState), 0o600))
	mark := must(metersync.OpenBookmark(path))
	err := metersync.New(metersync.Config{Server: server, Applications: []string{"water", "gas"}, Bookmark: mark, Rate: 1, Log: slog.New(slog.DiscardHandler)}).Once(t.Context())
	if got := strings.Join(server.asked, " "); err != nil || !strings.HasSuffix(got, "gas@7000 water@0 gas@0") || mark.ID != "reweaveABCDEFGHIJKLMNOP" {
		t.Errorf("as %s, it asked for %s: %v", mark.ID, got, err)
	}
}

func TestAKafkaTopicGoesOnFromTheStoredPosition(t *testing.T) {
	broker := must(kfake.NewCluster(kfake.SeedTopics(1, "meters"), kfake.BrokerConfigs(map[string]string{"min.insync.replicas": "2"})))
	defer broker.Close()
	earlier := must(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics("meters")))
	defer earlier.Close()
	must(kadm.NewClient(earlier).CreateTopic(t.Context(), 1, 3, map[string]*string{"cleanup.policy": new("compact")}, "meters.cursors"))
	must(0, earlier.ProduceSync(t.Context(), &kgo.Record{Topic: "meters", Value: []byte(kafkaReading)},
		&kgo.Record{Topic: "meters.cursors", Key: []byte("position"), Value: []byte(kafkaPosition)}).FirstErr())
	topic := must(kafka.New(kafka.Config{Brokers: broker.ListenAddrs(), Topic: "meters"}))

	stored := must(topic.OpenStored(t.Context(), "abcd", time.Now(), t.TempDir()))
	defer stored.Close()
	var closed []shard.Delivery
	cursor, err := stored.Delivered(t.Context(), 0, 4, func(_ uint64, d shard.Delivery) { closed = append(closed, d) })
	if err != nil || cursor != 5 || len(closed) != 1 || closed[0] != (shard.Delivery{EUI: 0x70b3d57ed0000001, Session: 0xabc, Addr: 0x26011f2a, FCnt: 70000}) {
		t.Errorf("a restore closes %v, up to %d: %v", closed, cursor, err)
	}
	if _, err := stored.Delivered(t.Context(), 0, 1, func(uint64, shard.Delivery) {}); err == nil || !strings.Contains(err.Error(), "lacks 3 ") {
		t.Errorf("from before the topic's first reading: %v", err)
	}

	conn, cursors, err := topic.Open(t.Context(), forward.Source{Cluster: "abcd"}, nil)
	if err != nil || fmt.Sprint(cursors) != "map[0:5 2:281474976710660]" {
		t.Fatal(cursors, err)
	}
	defer conn.Close(t.Context())
	must(conn.Commit(t.Context(), cursors, []*api.ReadingBatch{{Types: []string{"w2"}, Readings: []*api.Reading{{
		Offset: 4, TimeUnixMs: 1_799_150_400_250, DevEui: 0x70b3d57ed0000001, DevAddr: 0x26011f2a, Session: 0xabc, Fcnt: 70000, Fport: new(uint32(2)),
		Profile: api.Profile_PROFILE_LEAN, Confirmed: true, Recovered: true, Payload: []byte{1, 2, 3}, Receptions: []*api.Reception{{Station: gateway}},
	}}}}))
	var records []*kgo.Record
	for len(records) < 2 {
		records = append(records, earlier.PollFetches(t.Context()).Records()...)
	}
	const gained = `,"type":"w2","profile":"lean","ciphertext":"","app_s_key_fingerprint":null,"no_app_s_key":false,"relayed":false,"time_uncertain":false,"evidence":{"frame":null,"phy_payload":null,"copies":[{"station":"00800000a0001234","frame":null,"hz":0,"data_rate":0,"rssi":0,"snr":0}]},"external_id":null,"tags":null}`
	if got := fmt.Sprintf("%s %s %s", records[1].Key, records[1].Headers, records[1].Value); got != "70b3d57ed0000001 [{reweave-version 1}] "+strings.TrimSuffix(kafkaReading, "}")+gained {
		t.Errorf("the record is now %s", got)
	}
}

func TestTheStoredListStillBarsANode(t *testing.T) {
	dir := unpack(t, "testdata/v3/test-cluster.zip")
	path := filepath.Join(dir, "station.pem")
	must(0, os.WriteFile(path+".barred", fmt.Appendf(nil, barredNodes, must(client.LoadCredential(path)).Cluster()), 0o600))
	for node, want := range map[string]error{"node2": nil, "node3": pki.ErrBarred} {
		file := filepath.Join(dir, node, "credential.pem")
		if err := must(client.LoadCredential(path)).Trusts(must(tls.LoadX509KeyPair(file, file)).Leaf); !errors.Is(err, want) {
			t.Errorf("%s: %v", node, err)
		}
	}
}

// Scripts read what --json prints. A key may be added, but keeps its name and type.
func TestPrintedJSONKeepsItsKeys(t *testing.T) {
	for name, into := range map[string]any{
		"pilot-1": new(pilot.Report), "report-1": new(report.Report), "history-1": new(report.History), "worst-1": new(report.Worst), "stations-1": new(report.Stations),
	} {
		decoder := json.NewDecoder(bytes.NewReader(must(os.ReadFile("testdata/printed/" + name + ".json"))))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(into); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
