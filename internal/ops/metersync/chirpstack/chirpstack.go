// Package chirpstack reads devices from ChirpStack 4's gRPC API, and joins from its MQTT integration.
package chirpstack

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/edge/forward/mqtt"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// Config says where and as whom to ask.
type Config struct {
	URL, APIKey string
	TLS         *tls.Config  // for https; nil trusts the system's authorities
	Broker      *mqtt.Broker // for Watch
	ClientID    string       // at the broker
}

// Server is a metersync.Server, whose devices' ids are their EUIs.
type Server struct {
	config   Config
	conn     *grpc.ClientConn
	profiles sync.Map // of profile, by id
	listings sync.Map // of listing, by application
}

type profile struct {
	*ProfileResponse_Profile
	asked time.Time
}

const (
	profileLasts = time.Minute
	// pingAfter ends a connection that has gone silent under a call, as one through a load balancer may.
	pingAfter = 15 * time.Second
	keyDigits = 32
	lorawan11 = 5
)

// New checks a configuration, and does not yet connect. The caller closes the Server.
func New(config Config) (*Server, error) {
	u, err := metersync.ParseURL(config.URL)
	if err != nil {
		return nil, err
	}
	security, port := insecure.NewCredentials(), "80"
	if u.Scheme == "https" {
		security, port = credentials.NewTLS(config.TLS), "443"
	}
	redial := backoff.DefaultConfig
	redial.MaxDelay = 5 * time.Second
	conn, err := grpc.NewClient("passthrough:///"+net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)), grpc.WithTransportCredentials(security),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: pingAfter}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 20 * time.Second}), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(mostAnswerBytes)))
	return &Server{config: config, conn: conn}, err
}

// Close ends the connection.
func (s *Server) Close() { s.conn.Close() }

func (s *Server) call(ctx context.Context, method string, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.config.APIKey), metersync.CallTimeout)
	defer cancel()
	err := s.conn.Invoke(ctx, "/api."+method, request, response)
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.ResourceExhausted:
		return fmt.Errorf("%w: %w", metersync.ErrUnavailable, err)
	case codes.Unauthenticated, codes.PermissionDenied: // also its answer for what does not exist
		return fmt.Errorf("%w %s: the API key is not valid for that, or it does not exist: %w", metersync.ErrRefused, method, err)
	case codes.InvalidArgument, codes.NotFound: // but not Unimplemented, which is a proxy's 404
		return fmt.Errorf("%w %s: %w", metersync.ErrRefused, method, err)
	}
	return err
}

func (s *Server) profile(ctx context.Context, id string) (*ProfileResponse_Profile, error) {
	cached, _ := s.profiles.Load(id)
	p, _ := cached.(profile)
	if time.Since(p.asked) > profileLasts {
		answer := new(ProfileResponse)
		if err := s.call(ctx, "DeviceProfileService/Get", &GetRequest{Id: id}, answer); err != nil {
			return nil, err
		}
		p = profile{answer.Profile, time.Now()}
		s.profiles.Store(id, p)
	}
	return p.ProfileResponse_Profile, nil
}

// Get implements metersync.Server.
func (s *Server) Get(ctx context.Context, d metersync.Device) (meterlist.Device, error) {
	device, err := s.get(ctx, d)
	switch status.Code(err) {
	case codes.NotFound:
		return meterlist.Device{}, nil
	case codes.Unauthenticated, codes.PermissionDenied:
		// That is its answer for a deleted device too. A key that may list an application may read all its devices.
		if device.EUI == "" {
			return device, s.call(ctx, "DeviceService/List", &ListRequest{Limit: 1, ApplicationId: d.Application}, new(ListResponse))
		}
	}
	return device, err
}

// get asks for each device's own record, since a list does not say which are disabled.
func (s *Server) get(ctx context.Context, d metersync.Device) (device meterlist.Device, err error) {
	record := new(DeviceResponse)
	if err := s.call(ctx, "DeviceService/Get", &GetRequest{Id: d.ID}, record); err != nil {
		return device, err
	}
	device = meterlist.Device{EUI: d.ID, Type: record.Device.GetTags()[metersync.TypeLabel], Disabled: record.Device.GetIsDisabled(), RestartsCounter: record.Device.GetSkipFcntCheck()}
	if at := record.UpdatedAt; at != nil {
		device.EditedUnixMs = time.Unix(at.Seconds, int64(at.Nanos)).UnixMilli()
	}
	model, err := s.profile(ctx, record.Device.GetDeviceProfileId())
	if err != nil {
		return device, err
	}
	device.Model = model.GetName()
	if model.GetMacVersion() >= lorawan11 {
		device.Version = "1.1"
	}
	answer := new(ActivationResponse)
	if err := s.call(ctx, "DeviceService/GetActivation", &GetRequest{Id: d.ID}, answer); err != nil || answer.Activation == nil {
		return device, err
	}
	session := answer.Activation
	device.Current = meterlist.Session{Addr: session.DevAddr, NwkSKey: session.FNwkSIntKey, AppSKey: session.AppSKey}
	device.NextFCnt = strconv.FormatUint(uint64(session.FCntUp), 10)
	if len(session.AppSKey) != keyDigits {
		device.Current.AppSKey = meterlist.Wrapped
	}
	return device, nil
}

// Watch implements metersync.Server. The server stores a session before it publishes the
// join, and the topic names the device, so the event's encoding does not matter.
func (s *Server) Watch(ctx context.Context, applications []string, ready func(leftOut error), changed func(metersync.Device)) error {
	var filters []string
	for _, application := range applications {
		filters = append(filters, "application/"+application+"/device/+/event/join")
	}
	return s.config.Broker.Subscribe(ctx, s.config.ClientID, filters, ready, func(topic string) {
		if device, ours := deviceOf(topic, applications); ours {
			changed(device)
		}
	})
}

// deviceOf checks the application, since the broker may remember the subscriptions of an earlier run.
func deviceOf(topic string, applications []string) (_ metersync.Device, ours bool) {
	levels := strings.Split(topic, "/")
	if len(levels) != 6 || !slices.Contains(applications, levels[1]) {
		return metersync.Device{}, false
	}
	return metersync.Device{Application: levels[1], ID: strings.ToLower(levels[3])}, true
}
