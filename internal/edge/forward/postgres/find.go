package postgres

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
)

// storedRow is read from a row's JSON, since an earlier release's table lacks some columns.
type storedRow struct {
	Time          time.Time
	TimeUncertain bool          `json:"time_uncertain"`
	DevAddr       frame.DevAddr `json:"dev_addr"`
	Session       frame.EUI64
	FPort         *uint32
	Profile       string
	Fingerprint   string `json:"app_s_key_fingerprint"`
	Stations      []frame.EUI64
	Evidence      *evidence.Record
	NoAppSKey     bool `json:"no_app_s_key"`
	Ciphertext    string
	// The table's owner may have columns of these names, of any type.
	ExternalID any `json:"external_id"`
	Tags       any

	Confirmed, Recovered, Relayed bool
}

// Find returns a meter's readings with one counter, newest first. Each session may have one.
// It needs only the right to read the table of readings, and a standby will do.
func (t *Table) Find(ctx context.Context, meter frame.EUI64, fcnt uint32) ([]*api.Reading, error) {
	config := t.config.Copy()
	config.DefaultQueryExecMode, config.ConnectTimeout = pgx.QueryExecModeCacheDescribe, forward.ReachWithin
	conn, err := t.connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	tx, err := conn.BeginTx(ctx, beginRead) // it ends with the connection
	if err != nil {
		return nil, err
	}
	rows, _ := tx.Query(ctx, "SELECT to_jsonb(r.*), payload FROM "+t.readings.Sanitize()+ // CollectRows has the error
		" r WHERE dev_eui = $1 AND fcnt = $2 ORDER BY time DESC", meter.String(), fcnt)
	found, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*api.Reading, error) {
		var s storedRow
		r := &api.Reading{DevEui: uint64(meter), Fcnt: fcnt}
		if err := row.Scan(&s, &r.Payload); err != nil {
			return nil, err
		}
		return r, s.putIn(r)
	})
	if err != nil {
		return nil, fmt.Errorf("the table %s: %w", t, t.withGrant(err))
	}
	return found, nil
}

func (s *storedRow) putIn(r *api.Reading) (err error) {
	r.TimeUnixMs, r.TimeUncertain, r.DevAddr, r.Session, r.Fport = s.Time.UnixMilli(), s.TimeUncertain, uint32(s.DevAddr), uint64(s.Session), s.FPort
	r.Confirmed, r.Recovered, r.Relayed = s.Confirmed, s.Recovered, s.Relayed
	r.Profile = api.Profile(api.Profile_value["PROFILE_"+strings.ToUpper(s.Profile)])
	for _, station := range s.Stations {
		r.Receptions = append(r.Receptions, &api.Reception{Station: uint64(station)})
	}
	r.Labels = s.labels()
	if s.Evidence != nil {
		s.Evidence.PutIn(r)
	}
	if r.NoAppSKey = s.NoAppSKey; s.NoAppSKey { // the column stands where a payload would, so that is what a check must compare
		const header, mic = 9, 4
		ciphertext, err := hex.DecodeString(strings.TrimPrefix(s.Ciphertext, `\x`))
		if err != nil {
			return err
		}
		if len(r.PhyPayload) < header+mic {
			r.PhyPayload = make([]byte, header+mic)
		}
		end := len(r.PhyPayload) - mic
		r.PhyPayload = slices.Concat(r.PhyPayload[:end-len(r.Ciphertext())], ciphertext, r.PhyPayload[end:])
	}
	r.AppSKeyFingerprint, err = hex.DecodeString(s.Fingerprint)
	return err
}

func (s *storedRow) labels() *api.Labels {
	id, _ := s.ExternalID.(string)
	tags, _ := s.Tags.(map[string]any)
	labels := &api.Labels{ExternalId: id}
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		labels.Tags = append(labels.Tags, &api.Tag{Name: name, Value: fmt.Sprint(tags[name])})
	}
	return labels
}
