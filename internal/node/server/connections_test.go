package server

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

func TestClientsLeaveRoomForOthersAndForTheOperator(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	q := connectionQuota{files: 1024, bySerial: map[string]int{}}
	var releases []func()
	// leak returns how many connections a new credential gets.
	leak := func(role pki.Role) (taken int) {
		c, err := authority.Issue(pki.Identity{Role: role, Name: "1"}, nil, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		for range 2000 {
			release, refusal := q.take(c.Certificate())
			if release != nil {
				releases = append(releases, release)
			}
			if refusal == nil {
				taken++
			}
		}
		return taken
	}
	for i, want := range []int{192, 192, 192, 192, 0} {
		if got := leak(pki.Consumer); got != want {
			t.Errorf("consumer %d gets %d connections, and not %d", i, got, want)
		}
	}
	if admin := leak(pki.Admin); admin != 32 || len(releases) != 800+mostRefused || leak(pki.Node) != 2000 {
		t.Errorf("an admin then gets %d, of %d that are open", admin, len(releases))
	}
	for _, release := range releases {
		release()
	}
	if q.all+q.refused+len(q.bySerial) > 0 {
		t.Errorf("once all are closed, the quota is %+v", q)
	}
}

func TestARefusedConnectionIsToldWhy(t *testing.T) {
	port := bufconn.Listen(1 << 16)
	defer port.Close()
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			refuseCalls(port, conn, status.Error(codes.Unavailable, "too many"))
		}
	}()
	conn, err := grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return port.Dial() }))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	await.Until(t, "the reason", func() bool {
		_, err := api.NewFeedClient(conn).GetTopology(t.Context(), &api.GetTopologyRequest{})
		return status.Convert(err).Message() == "too many"
	})
}
