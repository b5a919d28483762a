//go:build integration

package forward_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// hear has one station for each copy report it.
func (c *cluster) hear(copies ...[]byte) {
	var stations []*client.Station
	for i := range copies {
		stations = append(stations, must(client.NewStation(must(c.Issue(pki.StationIdentity(uint64(1+i)))), client.StationOptions{})))
		c.t.Cleanup(stations[i].Close)
		check(stations[i].WaitConnected(c.t.Context()))
	}
	for i, data := range copies {
		check(stations[i].Offer(&api.Report{Frame: data, Marks: uint32(fleet.Layout().Marks(data)), FrequencyHz: 868_100_000, DataRate: 7, RssiDbm: -110, SnrQuarterDb: -13}, time.Time{}))
	}
}

func TestATableProvesAReadingAfterTheClusterHasGone(t *testing.T) {
	t.Parallel()
	c, db, broker := startCluster(t), startPostgres(t), startKafka(t)
	c.forward("postgres", db.url)
	c.forward("kafka", broker.ListenAddrs()[0], "--user", "ops")
	c.register(2)
	first, second := onAir(0, 1), onAir(0, 1)
	for i := range 6 { // too many to mend in one copy, so both are used, whichever comes first
		first[14+i] ^= 0x5a + byte(i)
		second[33+i] ^= 0xc3 + byte(i)
	}
	c.hear(first, second, onAir(1, 1))
	await.Until(t, "both rows", func() bool { return db.stored() == 2 })
	meter, session := fleet.EUI(0).String(), fleet.Session(0)
	_, frames, _ := strings.Cut(c.reweave("explain", meter, "1"), "bytes 0 to")
	topic := follow(t, broker.ListenAddrs())
	await.Until(t, "both records", func() bool { return topic.count() == 2 })
	for _, node := range c.nodes {
		node.Kill()
	}

	explain := func(meter string, key frame.Key, flags ...string) (string, error) {
		command := exec.CommandContext(t.Context(), binary, append([]string{"explain", meter, "1", "--postgres", db.url}, flags...)...)
		command.Env = append(os.Environ(), "REWEAVE_NWK_S_KEY="+hex.EncodeToString(key[:]), "REWEAVE_APP_S_KEY="+hex.EncodeToString(session.AppSKey[:]))
		out, err := command.CombinedOutput()
		return string(out), err
	}
	out, err := explain(meter, session.NwkSKey)
	if t.Log(out); err != nil || frames == "" || !strings.HasSuffix(out, frames) || !strings.Contains(out, "tag of 52 bits matches") {
		t.Errorf("%v; the cluster had shown %s", err, frames)
	}
	if out, err := explain(meter, frame.Key{1}, "--json"); err == nil || !strings.Contains(out, `"verified":false`) {
		t.Errorf("with another key: %v: %s", err, out)
	}
	db.exec("UPDATE reweave_readings SET payload = set_byte(payload, 5, get_byte(payload, 5) # 1) WHERE recovered")
	if out, err := explain(meter, session.NwkSKey); err == nil || !strings.Contains(out, "the row has been changed: the meter sent the payload "+hex.EncodeToString(fleet.AppendReading(nil, 0, 1))) {
		t.Errorf("with a changed row: %v: %s", err, out)
	}
	if out := run(t, binary, "explain", fleet.EUI(1).String(), "1", "--postgres", db.url); !strings.Contains(out, "clean copy, which 0000000000000003 heard") {
		t.Errorf("of a clean reading: %s", out)
	}
	for _, record := range topic.values {
		var value struct {
			Recovered bool
			Evidence  *evidence.Record
		}
		check(json.Unmarshal(record, &value))
		if value.Recovered != (value.Evidence != nil) || value.Recovered && db.count("SELECT count(*) FROM reweave_readings WHERE evidence = $1", value.Evidence) != 1 {
			t.Errorf("the topic has %s", record)
		}
	}
}

// BenchmarkEvidence fills a table with a million readings of as many meters, and finds one. Run it with -benchtime 1x.
func BenchmarkEvidence(b *testing.B) {
	const rows, atOnce = 1_000_000, 10_000
	for _, copies := range []int{0, 3} {
		b.Run(fmt.Sprint(copies, " damaged copies"), func(b *testing.B) {
			db := startPostgres(b)
			table := must(postgres.New(db.url, "reweave_readings"))
			conn, cursors, err := table.Open(b.Context(), forward.Source{Cluster: "c", Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
			check(err)
			defer conn.Close(b.Context())
			var storing time.Duration
			for batch := new(api.ReadingBatch); cursors[0] < rows; batch.Reset() {
				for i := range uint32(atOnce) {
					batch.Readings = append(batch.Readings, heardBy(copies, uint32(cursors[0])+i))
				}
				began := time.Now()
				must(conn.Commit(b.Context(), cursors, []*api.ReadingBatch{batch}))
				storing += time.Since(began)
			}
			for b.Loop() {
				run(b, binary, "explain", fleet.EUI(rows/2).String(), "1", "--postgres", db.url)
			}
			b.ReportMetric(rows/storing.Seconds(), "readings/s")
			b.ReportMetric(float64(db.count("SELECT sum(pg_total_relation_size(relid))::bigint FROM pg_partition_tree('reweave_readings')"))/rows, "bytes/reading")
		})
	}
}

// heardBy returns a meter's first reading, which is clean if it has no damaged copies.
func heardBy(damagedCopies int, meter uint32) *api.Reading {
	session, sent, payload := fleet.Session(meter), onAir(meter, 1), fleet.AppendReading(nil, meter, 1)
	r := &api.Reading{Offset: uint64(meter), DevEui: uint64(fleet.EUI(meter)), DevAddr: uint32(session.Addr), Fcnt: 1, Fport: new(uint32(1)), Payload: payload,
		Profile: api.Profile_PROFILE_LEAN, TimeUnixMs: time.Now().UnixMilli(), AppSKeyFingerprint: payload[:3], PhyPayload: fleet.Layout().AppendPHYPayload(nil, sent, &session, 1)}
	if r.Recovered = damagedCopies > 0; r.Recovered {
		r.RebuiltFrame, r.ExpectedPayload = sent, payload
	}
	for station := range uint64(max(1, damagedCopies)) {
		r.Receptions = append(r.Receptions, &api.Reception{Station: station, Report: &api.Report{Frame: sent, Marks: 2, FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -117, SnrQuarterDb: -31}})
	}
	return r
}
