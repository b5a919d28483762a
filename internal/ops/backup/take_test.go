package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/lab/await"
)

// slowNode sends the chunks that a test gives it.
type slowNode struct {
	node
	grpc.ClientStream
	chunks chan *backuppb.Chunk
}

func (n slowNode) Export(context.Context, *backuppb.ExportRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[backuppb.Chunk], error) {
	return n, nil
}

func (n slowNode) Recv() (*backuppb.Chunk, error) {
	if chunk, more := <-n.chunks; more {
		return chunk, nil
	}
	return nil, io.EOF
}

func (slowNode) Trailer() metadata.MD { return nil }

func TestNoErasureIsCalledCompleteWhileAShardIsBeingCaptured(t *testing.T) {
	var file bytes.Buffer
	from, erasures := slowNode{chunks: make(chan *backuppb.Chunk)}, &recorded{names: map[string]bool{"earlier": true}}
	c := copier{out: must(newWriter(&file, key.Recipient(), scheduled)), erasures: erasures}
	exported := make(chan error)
	go func() {
		_, err := c.export(t.Context(), from, &backuppb.ExportRequest{})
		exported <- err
	}()
	await.Until(t, "the request", func() bool {
		if free := erasures.mu.TryLock(); !free {
			return true
		}
		erasures.mu.Unlock()
		return false
	})
	from.chunks <- &backuppb.Chunk{Data: []byte{1}}
	erasures.add("later") // which must not wait for the rest
	close(from.chunks)
	must(0, errors.Join(<-exported, c.out.close()))
	var known backuppb.KnownErasures
	if must(0, must(newReader(&file, key)).read(&known)); !slices.Equal(known.Names, []string{"earlier"}) {
		t.Errorf("the shard is said to have had the erasures %v", known.Names)
	}
}

func TestABackupIsDatedByTheEarliestClock(t *testing.T) {
	own := time.Unix(1000, 0)
	for want, nodes := range map[int64][]*api.NodeStatus{1000: {{}, {NowUnixMs: 2e6}}, 400: {{NowUnixMs: 5e5}, {NowUnixMs: 4e5}}} {
		if got := earliestTime(own, nodes).Unix(); got != want {
			t.Errorf("%v give %d", nodes, got)
		}
	}
}

func TestWhenABackupIsDue(t *testing.T) {
	now := time.Unix(1e9, 0)
	top := &api.Topology{Backups: &api.Backups{Place: 1, EveryS: 900, LastUnix: now.Unix() - 60}}
	var times timetable
	want := func(due bool, after time.Duration, when string) {
		t.Helper()
		if times.due(top, now.Add(after)) != due {
			t.Errorf("%s, due is %v", when, !due)
		}
	}
	want(false, 0, "on a restart just after one")
	want(true, 14*time.Minute, "after the interval")
	want(true, -time.Hour, "if the cluster's clock is ahead")
	times.failed = now.Add(14 * time.Minute)
	want(false, 14*time.Minute+59*time.Second, "just after a failure")
	want(true, 15*time.Minute, "a minute after it")
	top.Backups.Recipient, top.Backups.LastUnix = "another", 0
	want(true, 0, "under a new key")
}

func TestABackupIsDueOnceTheClusterIsOpenAfterAnAcceptedLoss(t *testing.T) {
	now := time.Unix(1e9, 0)
	top := &api.Topology{Backups: &api.Backups{Place: 1, EveryS: 900, LastUnix: now.Unix() - 60}}
	var running timetable
	want := func(due bool, times *timetable, when string) {
		t.Helper()
		if times.due(top, now) != due {
			t.Errorf("%s, due is %v", when, !due)
		}
	}
	want(false, &running, "before the loss")
	loss := &api.Recovery{Name: 7, BeganUnix: now.Unix() - 30}
	top.Histories = []*api.History{{Name: 7, Era: 1, Recovery: loss}}
	want(false, &running, "before the opening")
	loss.Finished = true
	want(true, &running, "after the opening")
	want(true, &running, "until one is taken")
	want(true, new(timetable), "on a restart before one is taken")
	running.last, top.Backups.LastUnix = now, now.Unix()
	want(false, &running, "after it")
	want(false, new(timetable), "on a restart after it")
}
