package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// watch follows both feeds of the present cluster until ctx ends, which is what times the verdicts.
func watch(ctx context.Context, rec *record, c *cluster) *client.Client {
	admin := must(client.New(must(client.LoadCredential(c.dir+"/admin.pem")), client.Options{}))
	got := rec.consumer("feed-"+c.dir, oneFeed)
	ended := func(err error) {
		if ctx.Err() == nil {
			rec.mishap("a feed ended: %v", err)
		}
	}
	go func() {
		ended(admin.ReadReadings(ctx, client.ReadOptions{InDoubt: true}, func(b *api.ReadingBatch) error {
			for _, x := range slices.DeleteFunc(b.Readings, (*api.Reading).GetErased) {
				a := arrival{Name: name{x.DevEui, x.Session, x.Fcnt}, Payload: x.Payload, Standard: x.PhyPayload, At: now(),
					Place: place{b.Shard, x.Offset}, Digest: digest(x), Recovered: x.Recovered}
				for _, r := range x.Receptions {
					a.Stations = append(a.Stations, int(r.Station-firstStation))
				}
				got(a)
			}
			return nil
		}))
	}()
	go func() {
		ended(admin.ReadVerdicts(ctx, client.ReadOptions{}, func(b *api.VerdictBatch) error {
			for _, x := range slices.DeleteFunc(b.Verdicts, (*api.Verdict).GetErased) {
				v := verdict{place{b.Shard, x.Offset}, digest(x), now(), int(x.Report.Tmst), int(x.Station - firstStation),
					x.Report.Frame, name{x.DevEui, x.Session, x.Fcnt}, x.Outcome, x.Reason, x.Presumed}
				rec.change(func() { rec.Verdicts = append(rec.Verdicts, v) })
			}
			return nil
		}))
	}()
	return admin
}

type entry interface {
	GetOffset() uint64
	GetErased() bool
	MarshalVT() ([]byte, error)
}

func digest(x entry) uint64 {
	if x.GetErased() {
		return 0
	}
	return xxhash.Sum64(must(x.MarshalVT()))
}

// readReplicas reads every feed afresh from each node that holds it. It uses plain gRPC, so that no client can choose another.
func readReplicas(rec *record, c *cluster, topology *api.Topology) {
	pem := must(os.ReadFile(c.dir + "/admin.pem"))
	config := &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pem, pem))}, RootCAs: x509.NewCertPool(), ServerName: "node.reweave.invalid"}
	config.RootCAs.AppendCertsFromPEM(pem)
	for _, node := range topology.Nodes {
		feed := api.NewFeedClient(must(grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(credentials.NewTLS(config)))))
		for i, placement := range topology.Shards {
			if shard := uint32(i); slices.Contains(placement.Nodes, node.Id) && placement.State != api.ShardState_SHARD_STATE_NONE {
				readings := readToEnd(shard, feed.ReadReadings, (*api.ReadingBatch).GetReadings)
				verdicts := readToEnd(shard, feed.ReadVerdicts, (*api.VerdictBatch).GetVerdicts)
				rec.change(func() {
					rec.Replicas = append(rec.Replicas, replica{node.Id, shard, false, readings}, replica{node.Id, shard, true, verdicts})
				})
			}
		}
	}
}

type batch interface {
	GetNextOffset() uint64
	GetEndOffset() uint64
}

func readToEnd[B batch, S interface{ Recv() (B, error) }, E entry](
	shard uint32, open func(context.Context, *api.ReadRequest, ...grpc.CallOption) (S, error), entries func(B) []E,
) map[uint64]uint64 {
	digests := map[uint64]uint64{}
	try(insist(time.Minute, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		stream, err := open(ctx, &api.ReadRequest{ShardsFromOldest: []uint32{shard}, FollowsSplits: true, LeadersEnd: true, TakesInDoubt: true})
		if err != nil {
			return err
		}
		for {
			b, err := stream.Recv()
			if err != nil {
				return err
			}
			for _, x := range entries(b) {
				digests[x.GetOffset()] = digest(x)
			}
			if b.GetNextOffset() >= b.GetEndOffset() {
				return nil
			}
		}
	}))
	return digests
}
