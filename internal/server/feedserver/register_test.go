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
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/pki"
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
		execute := func(ctx context.Context, shard int, _ *control.Command) (*control.Result, error) {
			if shard > 0 {
				return &control.Result{}, nil
			}
			select {
			case <-time.After(timing.Execute):
				return nil, status.Error(codes.Unavailable, "no leader")
			case <-ctx.Done():
				return nil, status.FromContextError(ctx.Err()).Err()
			}
		}
		s := New(Config{Topology: func() *api.Topology { return nil }, Shards: func() control.Shards { return control.Shards{Map: shardmap.Even(3), Execute: execute} }})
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
