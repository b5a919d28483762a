package kafka

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
	"fernmoor.example/reweave/internal/edge/forward/jsonout"
)

// reading is what is read back of a record's value.
type reading struct {
	Shard     uint32        `json:"shard"`
	Offset    uint64        `json:"feed_offset,string"`
	Time      time.Time     `json:"time"`
	DevEUI    frame.EUI64   `json:"dev_eui"`
	DevAddr   frame.DevAddr `json:"dev_addr"`
	Session   frame.EUI64   `json:"session"`
	FCnt      uint32        `json:"fcnt"`
	FPort     *uint32       `json:"fport"`
	Confirmed bool          `json:"confirmed"`
	Recovered bool          `json:"recovered"`
	Payload   []byte        `json:"payload"`
	Stations  []frame.EUI64 `json:"stations"`
	Type      *string       `json:"type"`
	Profile   string        `json:"profile"`

	Ciphertext  []byte  `json:"ciphertext"`
	Fingerprint *string `json:"app_s_key_fingerprint"`
	NoAppSKey   bool    `json:"no_app_s_key"`
	Relayed     bool    `json:"relayed"`

	TimeUncertain bool `json:"time_uncertain"`

	Evidence *evidence.Record `json:"evidence"`
}

var versionHeader = []kgo.RecordHeader{{Key: "reweave-version", Value: []byte("1")}}

// record has a member for each column that the forwarder fills in a PostgreSQL table, but for those that the database sets or changes.
func (c *connection) record(shard uint32, r *api.Reading, meterType string) *kgo.Record {
	var port, proof []byte
	if r.Fport != nil {
		port = strconv.AppendUint(make([]byte, 0, 3), uint64(*r.Fport), 10)
	}
	if r.Recovered {
		proof, _ = json.Marshal(evidence.Of(r)) // it has nothing that can fail
	}
	t := make(jsonout.Text, 0, 1024).Object("").Uint("shard", shard).String("feed_offset", strconv.FormatUint(r.Offset, 10)).Time("time", time.UnixMilli(r.TimeUnixMs))
	t = t.EUI("dev_eui", r.DevEui).Addr("dev_addr", r.DevAddr).EUI("session", r.Session).Uint("fcnt", r.Fcnt).Raw("fport", port)
	t = t.Bool("confirmed", r.Confirmed).Bool("recovered", r.Recovered).Base64("payload", r.Payload).Array("stations")
	for _, reception := range r.Receptions {
		t = t.EUI("", reception.Station)
	}
	t = t.EndArray().StringOrNull("type", meterType).String("profile", r.Profile.Name())
	t = t.Base64("ciphertext", r.Ciphertext()).StringOrNull("app_s_key_fingerprint", hex.EncodeToString(r.AppSKeyFingerprint))
	t = t.Bool("no_app_s_key", r.NoAppSKey).Bool("relayed", r.Relayed).Bool("time_uncertain", r.TimeUncertain).Raw("evidence", proof)
	t = t.StringOrNull("external_id", r.Labels.GetExternalId()).Raw("tags", api.TagsAsJSON(r.Labels.GetTags())).End()
	return &kgo.Record{Topic: c.readings, Key: []byte(frame.EUI64(r.DevEui).String()), Value: slices.Clone(t), Headers: versionHeader}
}
