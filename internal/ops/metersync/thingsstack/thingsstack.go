// Package thingsstack reads devices and their events from The Things Stack's HTTP API.
//
// A device is in three registries. The Identity Server lists it and knows its model, the
// Network Server has its network keys, and the Application Server its application keys.
package thingsstack

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// Config says where and as whom to ask.
type Config struct {
	URL         string
	IdentityURL string // if the Identity Server is elsewhere
	APIKey      string
	TLS         *tls.Config // for https; nil trusts the system's authorities
}

// Server is a metersync.Server.
type Server struct {
	cluster, identity *url.URL
	apiKey            string
	client            *http.Client
}

// New checks a configuration, and does not yet connect.
func New(config Config) (*Server, error) {
	cluster, err := metersync.ParseURL(config.URL)
	identity, identityErr := metersync.ParseURL(cmp.Or(config.IdentityURL, config.URL))
	if err := cmp.Or(err, identityErr); err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = config.TLS, transport.MaxIdleConns
	transport.ResponseHeaderTimeout, transport.HTTP2 = metersync.CallTimeout, &http.HTTP2Config{SendPingTimeout: 30 * time.Second}
	return &Server{cluster.JoinPath("api/v3"), identity.JoinPath("api/v3"), config.APIKey, &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // the key goes nowhere else
	}}, nil
}

const (
	pageSize = 1000 // the server's limit

	identityFields    = "version_ids,attributes,network_server_address,application_server_address"
	applicationFields = "session.dev_addr,session.keys.session_key_id,session.keys.app_s_key.key," +
		"pending_session.dev_addr,pending_session.keys.session_key_id,pending_session.keys.app_s_key.key"
	networkFields = "session.dev_addr,session.keys.session_key_id,session.keys.f_nwk_s_int_key.key,session.last_f_cnt_up," +
		"pending_session.dev_addr,pending_session.keys.session_key_id,pending_session.keys.f_nwk_s_int_key.key," +
		"lorawan_version,mac_settings.supports_32_bit_f_cnt,mac_settings.resets_f_cnt,multicast"
)

type identifiers struct {
	DeviceID    string `json:"device_id"`
	EUI         string `json:"dev_eui"`
	Application struct {
		ID string `json:"application_id"`
	} `json:"application_ids"`
}

// endDevice is any registry's part of a device.
type endDevice struct {
	IDs   identifiers `json:"ids"`
	Model struct {
		Brand string `json:"brand_id"`
		Name  string `json:"model_id"`
	} `json:"version_ids"`
	Attributes        map[string]string `json:"attributes"`
	NetworkServer     string            `json:"network_server_address"`
	ApplicationServer string            `json:"application_server_address"`
	Version           string            `json:"lorawan_version"`
	Multicast         bool              `json:"multicast"`
	Settings          struct {
		LongCounter   *bool `json:"supports_32_bit_f_cnt"`
		ResetsCounter bool  `json:"resets_f_cnt"`
	} `json:"mac_settings"`
	Current *session `json:"session"`
	Pending *session `json:"pending_session"`
}

type session struct {
	Addr     string `json:"dev_addr"`
	LastFCnt uint64 `json:"last_f_cnt_up"`
	Keys     struct {
		ID          string   `json:"session_key_id"`
		Network     envelope `json:"f_nwk_s_int_key"`
		Application envelope `json:"app_s_key"`
	} `json:"keys"`
}

type envelope struct {
	Key string `json:"key"`
}

func (d *endDevice) described() *metersync.Listing {
	return &metersync.Listing{NetworkServer: d.NetworkServer, ApplicationServer: d.ApplicationServer,
		Device: meterlist.Device{EUI: d.IDs.EUI, Type: d.Attributes[metersync.TypeLabel], Brand: d.Model.Brand, Model: d.Model.Name}}
}

// complete adds the key of d, the Application Server's device, to a session of the Network
// Server's. The two promote and replace sessions at different moments, so it goes by their ids.
// An ABP session has no id, and then only the cluster can tell that one half has changed without the other.
func (d *endDevice) complete(network *session) (_ meterlist.Session, found bool) {
	if network == nil {
		return meterlist.Session{}, false
	}
	whole := meterlist.Session{Addr: network.Addr, NwkSKey: network.Keys.Network.Key}
	for _, own := range []*session{d.Current, d.Pending} {
		if own != nil && own.Addr == network.Addr && own.Keys.ID == network.Keys.ID {
			whole.AppSKey = cmp.Or(own.Keys.Application.Key, meterlist.Wrapped) // as when it skips payload crypto
			return whole, true
		}
	}
	return whole, false
}

// List implements metersync.Server.
func (s *Server) List(ctx context.Context, application string, offset int) (devices []metersync.Device, err error) {
	var page struct {
		Devices []endDevice `json:"end_devices"`
	}
	query := url.Values{"field_mask": {identityFields}, "order": {"device_id"}, "limit": {strconv.Itoa(pageSize)}, "page": {strconv.Itoa(1 + offset/pageSize)}}
	if err := s.get(ctx, s.identity.JoinPath("applications", url.PathEscape(application), "devices"), query, &page); err != nil {
		return nil, err
	}
	for _, d := range page.Devices[min(offset%pageSize, len(page.Devices)):] {
		devices = append(devices, metersync.Device{Application: application, ID: d.IDs.DeviceID, Listed: d.described()})
	}
	return devices, nil
}

// part returns a registry's part of a device, which is empty if it has none. That is
// an error if the Identity Server has given the registry's address as home.
func (s *Server) part(ctx context.Context, registry *url.URL, d metersync.Device, fields, home string) (*endDevice, error) {
	answer := new(endDevice)
	err := s.get(ctx, registry.JoinPath("applications", url.PathEscape(d.Application), "devices", url.PathEscape(d.ID)), url.Values{"field_mask": {fields}}, answer)
	switch {
	case !errors.Is(err, errNotFound):
		return answer, err
	case home != "":
		return nil, fmt.Errorf("%w: the Identity Server places it at %.200q", metersync.ErrElsewhere, home)
	}
	return answer, nil
}

// Get implements metersync.Server.
func (s *Server) Get(ctx context.Context, d metersync.Device) (device meterlist.Device, err error) {
	asksAfresh := d.Listed == nil
	if asksAfresh {
		identity, err := s.part(ctx, s.identity, d, identityFields, "")
		if err != nil || identity.IDs.DeviceID == "" {
			return device, err
		}
		d.Listed = identity.described()
	}
	device = d.Listed.Device
	network, err := s.part(ctx, s.cluster.JoinPath("ns"), d, networkFields, d.Listed.NetworkServer)
	if err != nil || network.Multicast || network.Current == nil && network.Pending == nil {
		return device, err
	}
	application, err := s.part(ctx, s.cluster.JoinPath("as"), d, applicationFields, d.Listed.ApplicationServer)
	if err != nil {
		return device, err
	}
	// A device may be deleted, and another made under its id, between any two of these questions.
	for _, eui := range []string{network.IDs.EUI, application.IDs.EUI} {
		switch {
		case strings.EqualFold(eui, device.EUI):
		case !asksAfresh:
			return s.Get(ctx, metersync.Device{Application: d.Application, ID: d.ID})
		case eui != "":
			return device, errors.New("the server's registries have different EUIs for it")
		}
	}
	device.Version, device.ShortCounter = network.Version, network.Settings.LongCounter != nil && !*network.Settings.LongCounter
	device.RestartsCounter = network.Settings.ResetsCounter
	// A pending session that the Application Server lacks will have an event when it gets there.
	pending, offered := application.complete(network.Pending)
	if offered {
		device.Pending = pending
	}
	// A current one is an error, unless that would keep the pending one out.
	if current, found := application.complete(network.Current); found || network.Current != nil && !offered {
		device.Current, device.LastFCnt = current, strconv.FormatUint(network.Current.LastFCnt, 10)
	}
	return device, nil
}
