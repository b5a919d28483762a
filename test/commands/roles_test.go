package commands_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// permissions reads the manual's table of calls, which is what operators are promised.
func permissions() map[string][]string {
	table := map[string][]string{}
	quoted := func(cell string) (words []string) {
		for _, word := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(cell, -1) {
			words = append(words, word[1])
		}
		return words
	}
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../docs/security.md"))), "### Who may make which call")
	section, _, _ = strings.Cut(section, "\n#")
	for row := range strings.Lines(section) {
		if cells := strings.Split(row, "|"); len(cells) == 5 {
			for _, service := range quoted(cells[1]) {
				for _, call := range quoted(cells[2]) {
					table[service+"/"+call] = quoted(cells[3])
				}
			}
		}
	}
	return table
}

// TestRoleMatrix makes every call of every service with every role.
func TestRoleMatrix(t *testing.T) {
	s := newSite(t)
	allowed, listed := map[string][]string{}, permissions()
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := 0; i < file.Services().Len() && strings.HasPrefix(string(file.Package()), "reweave."); i++ {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				name := service.Methods().Get(j).Name()
				roles := slices.Concat(listed[fmt.Sprint(service.Name(), "/", name)], listed[fmt.Sprint(service.Name(), "/*")])
				if roles == nil {
					t.Errorf("docs/security.md does not say who may call %s.%s", service.Name(), name)
				}
				allowed[fmt.Sprint("/", service.FullName(), "/", name)] = roles
			}
		}
		return true
	})
	if allowed[api.Admin_EraseMeters_FullMethodName] == nil || allowed[backuppb.Backup_Export_FullMethodName] == nil {
		t.Fatalf("the calls are only %v", allowed)
	}
	for _, role := range pki.Roles {
		id := must(pki.NewIdentity(role, "0000000000000002"))
		conn := s.dial(must(s.Issue(id)).ClientTLS())
		for method, roles := range allowed {
			if code := s.answer(conn, method); (code == codes.PermissionDenied) == slices.Contains(roles, string(role)) {
				t.Errorf("%s calls %s: %v", id, method, code)
			}
		}
	}
}

func TestAViewerLooksAndChangesNothing(t *testing.T) {
	s := newSite(t)
	m := s.register(1)[0]
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, m)
	s.delivered(1)
	s.run("credential issue viewer desk")
	const asViewer = " --credential viewer-desk.pem"
	eui := frame.EUI64(m.eui).String()
	for command, want := range map[string]string{
		"status --nodes-only": "healthy", "report": "", "stations list": gateway, "meters show " + eui: "current", "meters history " + eui: "1 delivered",
		"explain " + eui + " 0": gateway, "meters export": eui, "meters worst": "", "meters expiring": "dev_addr",
	} {
		s.run(command+asViewer, want)
	}
	for _, command := range []string{"tail --no-follow", "tail --audit --no-follow", "consumers register desk", "meters remove " + eui, "meters erase " + eui, "credential revoke admin admin"} {
		s.refused(command+asViewer, "a viewer credential may not")
	}
	if _, err := s.client(s.credential("viewer:desk")).GetStatus(s.oneStep(), &api.StatusRequest{AuthorityStep: 1}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a viewer told of a rotation: %v", err)
	}
	s.run("credential revoke viewer desk")
	await.Until(s, "the revocation", func() bool { return s.command("meters show "+eui+asViewer).Run() != nil })
}

func TestAConsumerMayNotActUnderANameThatOnlyBeginsWithItsOwn(t *testing.T) {
	s := newSite(t)
	conn := s.dial(s.credential("consumer:bill").ClientTLS())
	named := &api.ConsumerRequest{Name: "billing"}
	for method, request := range map[string]api.Message{
		api.Feed_Register_FullMethodName: named, api.Feed_Unregister_FullMethodName: named, api.Feed_GetConsumer_FullMethodName: named,
		api.Feed_Attend_FullMethodName:    &api.Forwarder{Name: named.Name},
		api.Feed_Confirm_FullMethodName:   &api.ConfirmRequest{Name: named.Name},
		api.Feed_Settle_FullMethodName:    &api.SettleRequest{Name: named.Name},
		api.Feed_Subscribe_FullMethodName: &api.SubscribeRequest{Name: named.Name, Holder: 1},
	} {
		if err := conn.Invoke(s.ctx, method, request, &api.Consumer{}); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s: %v", method, err)
		}
	}
}
