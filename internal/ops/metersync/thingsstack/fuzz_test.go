package thingsstack

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// answers is a server that gives the same answer to every request.
type answers []byte

func (a answers) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(a))}, nil
}

func FuzzAnswers(f *testing.F) {
	const key = "5EC2E75EC2E7A1B2C3D4E5F60718293A"
	ids := `{"device_id":"m1","dev_eui":"70B3D57ED0000001","application_ids":{"application_id":"water"}}`
	session := `{"dev_addr":"26011F2A","last_f_cnt_up":40,"keys":{"session_key_id":"a","f_nwk_s_int_key":{"key":"` + key + `"},"app_s_key":{"key":"` + key + `"}}}`
	device := `{"ids":` + ids + `,"lorawan_version":"MAC_V1_0_3","version_ids":{"brand_id":"acme","model_id":"w2"},"session":` + session + `,"pending_session":` + strings.Replace(session, "1F2A", "1F2B", 1) + `}`
	for _, seed := range []string{device, `{"end_devices":[` + device + `]}`, `{"result":{"identifiers":[{"device_ids":` + ids + `}]}}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, answer []byte) {
		s, err := New(Config{URL: "https://server.invalid"})
		if err != nil {
			t.Fatal(err)
		}
		s.client.Transport = answers(answer)
		_, listErr := s.List(t.Context(), "water", 0)
		device, getErr := s.Get(t.Context(), metersync.Device{Application: "water", ID: "m1"})
		meters, rowErr := device.Sessions(meterlist.Defaults{Profile: api.Profile_PROFILE_LEAN, FPort: 1})
		if said := fmt.Sprint(listErr, getErr, rowErr); strings.Contains(strings.ToUpper(said), key) {
			t.Errorf("an error quotes a key: %s", said)
		}
		for _, m := range meters {
			if len(m.NwkSKey) != 16 || len(m.AppSKey) != 16 {
				t.Error("a session lacks a key")
			}
		}
		if s.Watch(t.Context(), nil, func(error) {}, func(metersync.Device) {}) == nil {
			t.Error("the end of the events passed for no error")
		}
	})
}
