package feedserver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAShardWithNoLeaderHoldsUpNoTakeover(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	credential, err := authority.Issue(pki.Identity{Role: pki.Consumer, Name: "ops"}, nil, pki.DefaultValidity)
	if err != nil {
		t.Fatal(err)
	}
	caller := &peer.Peer{AuthInfo: credentials.TLSInfo{State: tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{credential.Certificate()}}}}}
	synctest.Test(t, func(t *testing.T) {
		execute := func(ctx context.Context, shard int, _ *commandpb.Command) (*commandpb.Result, error) {
			if shard > 0 {
				return &commandpb.Result{}, nil
			}
			select {
			case <-time.After(timing.Execute):
				return nil, status.Error(codes.Unavailable, "no leader")
			case <-ctx.Done():
				return nil, status.FromContextError(ctx.Err()).Err()
			}
		}
		s := New(Config{Topology: func() *api.Topology { return nil }, Shards: func() fanout.Shards { return fanout.Shards{Map: shardmap.Even(3), Execute: execute} }})
		ctx, began := peer.NewContext(t.Context(), caller), time.Now()
		if _, err := s.GetConsumer(ctx, &api.ConsumerRequest{Name: "ops", Partial: true, AnyShard: true}); err != nil {
			t.Fatal(err)
		}
		consumer, err := s.Register(ctx, &api.ConsumerRequest{Name: "ops", Partial: true})
		if took := time.Since(began); took >= time.Second || len(consumer.GetUnconfirmed()) != 2 {
			t.Errorf("after %v: %v, %v", took, consumer, err)
		}
	})
}
