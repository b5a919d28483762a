//go:build integration

package metersync_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/internal/lab/localcluster"
)

// thingsStack is a mock, written from the protos and the registries of The Things Stack 3.32.1.
type thingsStack struct {
	*fleet
	address, pem   string
	server         *http.Server
	streams        sync.Map // of chan meter
	calls, limited atomic.Int64
	limitedJoins   sync.Map // of their times
	allowance      *rate.Limiter
}

// limitTo fills the allowance steadily, as the real server does.
func (s *thingsStack) limitTo(perSecond int) {
	s.allowance.SetLimit(rate.Limit(perSecond))
	s.allowance.SetBurst(perSecond)
}

func newThingsStack(t testing.TB, f *fleet) mock {
	return &thingsStack{fleet: f, address: must(localcluster.FreeAddress()), pem: newCertificate(t), allowance: rate.NewLimiter(1e9, 1e9)}
}

func (s *thingsStack) args() []string {
	return []string{"things-stack", "https://" + s.address, "water", "--ca", s.pem}
}

type object = map[string]any

func refuse(w http.ResponseWriter, code int, why string) {
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(object{"code": 2, "message": "error:pkg/" + why})
}

func (s *thingsStack) start() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/v3/applications/water/devices", s.list)
	mux.HandleFunc("GET /api/v3/applications/water/devices/{id}", s.device(meter.identity))
	mux.HandleFunc("GET /api/v3/ns/applications/water/devices/{id}", s.device(meter.network))
	mux.HandleFunc("GET /api/v3/as/applications/water/devices/{id}", s.device(meter.application))
	mux.HandleFunc("POST /api/v3/events", s.stream)
	s.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") != "Bearer "+apiKey:
			refuse(w, http.StatusUnauthorized, "identityserver:api_key_not_found")
		case s.calls.Add(1) == 50 || !s.allowance.Allow():
			s.limited.Add(1)
			if strings.Contains(r.URL.Path, "/m-00002") { // which no round reaches under a limit
				s.limitedJoins.Store(time.Now(), nil)
			}
			w.Header().Set("X-Rate-Limit-Retry", "1")
			refuse(w, http.StatusTooManyRequests, "ratelimit:rate_limit_exceeded")
		default:
			mux.ServeHTTP(w, r)
		}
	})}
	go func(server *http.Server, listener net.Listener) { _ = server.ServeTLS(listener, s.pem, s.pem) }(s.server, must(net.Listen("tcp", s.address)))
}

func (s *thingsStack) stop() { s.server.Close() }

// join leaves the new session pending.
func (s *thingsStack) join(number int) meter {
	return s.change(number, func(m *meter) { m.pending = max(m.current, m.pending) + 1 })
}

func (s *thingsStack) announce(m meter) {
	for stream := range s.streams.Range {
		stream.(chan meter) <- m
	}
}

func (m meter) ids() object {
	return object{"device_id": fmt.Sprintf("m-%08d", m.number), "application_ids": object{"application_id": "water"}, "dev_eui": fmt.Sprintf("%016X", m.eui())}
}

// A registry's fields, by their paths. A nil one is allowed, and has no value.

func (m meter) identity() object {
	attributes := object{"street": "Mill Lane"}
	if m.label != "" {
		attributes["reweave-type"] = m.label
	}
	return object{"version_ids": object{"brand_id": "acme", "model_id": m.model, "band_id": "EU_863_870"}, "attributes": attributes,
		"network_server_address": m.clusterOf("ns"), "application_server_address": m.clusterOf("as")}
}

func (m meter) clusterOf(registry string) string {
	return map[bool]string{false: "eu1", true: "nam1"}[m.absentFrom == registry] + ".lns.example"
}

func (m meter) network() object {
	fields := m.sessions("f_nwk_s_int_key", m.current, m.pending)
	fields["lorawan_version"] = map[bool]string{false: "MAC_V1_0_3", true: "MAC_V1_1"}[m.laterVersion]
	fields["mac_settings.supports_32_bit_f_cnt"], fields["multicast"], fields["session.last_f_cnt_up"] = true, nil, nil
	fields["mac_settings.resets_f_cnt"] = m.restarts
	if m.sent > 1 {
		fields["session.last_f_cnt_up"] = m.sent - 1
	}
	return fields
}

// application promotes a session only when it is given an uplink, which is after the Network Server.
func (m meter) application() object {
	if m.pending == 0 && m.sent == 1 {
		return m.sessions("app_s_key", m.current-1, m.current)
	}
	return m.sessions("app_s_key", m.current, m.pending)
}

func (m meter) sessions(key string, current, pending int) object {
	fields := object{}
	for name, join := range map[string]int{"session": current, "pending_session": pending} {
		addr, nwkSKey, appSKey := m.text(join)
		values := []any{strings.ToUpper(addr), fmt.Sprintf("AXa%d", join), strings.ToUpper(map[bool]string{false: nwkSKey, true: appSKey}[key == "app_s_key"])}
		if join == 0 {
			clear(values)
		} else if m.withheld && key == "app_s_key" {
			values[2] = nil
		}
		if m.personalized {
			values[1] = nil
		}
		fields[name+".dev_addr"], fields[name+".keys.session_key_id"], fields[name+".keys."+key+".key"] = values[0], values[1], values[2]
	}
	return fields
}

func masked(m meter, fields object, r *http.Request) object {
	device := object{"ids": m.ids(), "created_at": "2024-05-01T10:00:00Z"}
	for path := range strings.SplitSeq(r.FormValue("field_mask"), ",") {
		value, allowed := fields[path]
		if !allowed {
			return nil
		} else if value == nil {
			continue
		}
		names, in := strings.Split(path, "."), device
		for _, name := range names[:len(names)-1] {
			if in[name] == nil {
				in[name] = object{}
			}
			in = in[name].(object)
		}
		in[names[len(names)-1]] = value
	}
	return device
}

func (s *thingsStack) list(w http.ResponseWriter, r *http.Request) {
	limit, page := must(strconv.Atoi(r.FormValue("limit"))), must(strconv.Atoi(r.FormValue("page")))
	if limit > 1000 {
		refuse(w, http.StatusBadRequest, "errors:validation")
		return
	}
	answer := map[string][]object{}
	for _, m := range s.page((max(page, 1)-1)*limit, limit) {
		answer["end_devices"] = append(answer["end_devices"], masked(m, m.identity(), r))
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (s *thingsStack) device(fields func(meter) object) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		m, exists := s.get(must(strconv.Atoi(strings.TrimPrefix(r.PathValue("id"), "m-"))))
		switch device := masked(m, fields(m), r); {
		case device == nil:
			refuse(w, http.StatusBadRequest, "rpcmiddleware/validator:field_mask_paths")
		case !exists || strings.HasPrefix(r.URL.Path, "/api/v3/"+m.absentFrom+"/"):
			refuse(w, http.StatusNotFound, "redis:not_found")
		case m.broken:
			refuse(w, http.StatusInternalServerError, "redis:decode")
		default:
			_ = json.NewEncoder(w).Encode(device)
		}
	}
}

func (s *thingsStack) stream(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Identifiers json.RawMessage
		Names       []string
	}
	check(json.NewDecoder(r.Body).Decode(&request))
	if string(request.Identifiers) != `[{"application_ids":{"application_id":"water"}}]` || !slices.Contains(request.Names, "as.up.join.forward") {
		refuse(w, http.StatusBadRequest, "events/grpc:no_identifiers")
		return
	}
	joins := make(chan meter, 1024)
	s.streams.Store(joins, true)
	defer s.streams.Delete(joins)
	for event := (object{"name": "events.stream.start", "identifiers": request.Identifiers}); ; {
		_ = json.NewEncoder(w).Encode(object{"result": event})
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
			return
		case m := <-joins:
			event = object{"name": "as.up.join.forward", "identifiers": []object{{"device_ids": m.ids()}}, "data": object{"join_accept": object{"session_key_id": "AXa="}}}
		}
	}
}
