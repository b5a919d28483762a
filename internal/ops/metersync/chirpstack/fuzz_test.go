package chirpstack

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// answering returns a server that never connects, and has one answer for each method.
func answering(t *testing.T, answers map[string][]byte) *Server {
	conn, err := grpc.NewClient("passthrough:///server.invalid", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithUnaryInterceptor(func(_ context.Context, method string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			return proto.Unmarshal(answers[strings.TrimPrefix(method, "/api.")], reply.(proto.Message))
		}))
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{conn: conn}
	t.Cleanup(s.Close)
	return s
}

func FuzzAnswers(f *testing.F) {
	const key, eui = "5ec2e75ec2e7a1b2c3d4e5f60718293a", "70b3d57ed0000001"
	encoded := func(m proto.Message) []byte {
		data, _ := proto.Marshal(m) // its text is valid
		return data
	}
	tags := map[string]string{metersync.TypeLabel: "water"}
	for _, appKey := range []string{key, "", key + key[:16]} {
		f.Add(encoded(&ListResponse{Result: []*ListResponse_Item{{DevEui: eui}}}),
			encoded(&DeviceResponse{Device: &DeviceResponse_Device{DeviceProfileId: "p", Tags: tags}}),
			encoded(&ProfileResponse{Profile: &ProfileResponse_Profile{Name: "w2", MacVersion: 3}}),
			encoded(&ActivationResponse{Activation: &ActivationResponse_Activation{DevAddr: "26011f2a", AppSKey: appKey, FNwkSIntKey: key, FCntUp: 40}}))
	}
	f.Fuzz(func(t *testing.T, list, device, profile, activation []byte) {
		s := answering(t, map[string][]byte{
			"DeviceService/List": list, "DeviceService/Get": device, "DeviceProfileService/Get": profile, "DeviceService/GetActivation": activation,
		})
		listed, listErr := s.List(t.Context(), "water", 0)
		for _, d := range append(listed, metersync.Device{Application: "water", ID: eui}) {
			found, getErr := s.Get(t.Context(), d)
			meters, rowErr := found.Sessions(meterlist.Defaults{Profile: api.Profile_PROFILE_LEAN, FPort: 1, Rules: meterlist.Rules{}})
			if said := fmt.Sprint(listErr, getErr, rowErr); strings.Contains(strings.ToLower(said), key) {
				t.Errorf("an error quotes a key: %s", said)
			}
			for _, m := range meters {
				if len(m.NwkSKey) != 16 || len(m.AppSKey) != 16 || m.CounterUnknown {
					t.Error("a session lacks a key or its counter")
				}
			}
		}
	})
}

func FuzzTopic(f *testing.F) {
	f.Add("application/water/device/70B3D57ED0000001/event/join")
	f.Add("application/gas/device/70b3d57ed0000001/event/join")
	f.Fuzz(func(t *testing.T, topic string) {
		if d, ours := deviceOf(topic, []string{"water"}); ours && (d.Application != "water" || strings.ContainsAny(d.ID, "/ABCDEF")) {
			t.Errorf("%q names %+v", topic, d)
		}
	})
}
