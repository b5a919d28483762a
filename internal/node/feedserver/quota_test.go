package feedserver

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/feed"
)

func TestAStreamPastTheQuotaIsRefusedUntilThereIsRoom(t *testing.T) {
	s := serverOfOldVerdicts(t)
	release, err := s.reserve(t.Context(), followersOfOneCredential-testShards)
	if err != nil {
		t.Fatal(err)
	}
	isServed := func(shards uint32) bool {
		var stopped sync.WaitGroup
		c := consume(t, s, shards, 3, &stopped)
		stopped.Wait()
		return c.next.Load() > 0
	}
	var stopped sync.WaitGroup
	consume(t, s, testShards, 0, &stopped)
	if stopped.Wait(); isServed(1) {
		t.Error("a stream past the quota was served")
	}
	if release(); !isServed(1) {
		t.Error("a stream within it was not")
	}
}

func TestNoCredentialTakesAllOfANodesFollowers(t *testing.T) {
	q, taken := &New(Config{}).followers, 0
	for n := range 2 * maxFollowers / followersOfOneCredential {
		for range 2 {
			if _, err := q.take(pki.Identity{Role: pki.Consumer, Name: fmt.Sprint(n)}, followersOfOneCredential); err == nil {
				taken += followersOfOneCredential
			} else if status.Code(err) != codes.Unavailable {
				t.Error(err)
			}
		}
		if taken != min((n+1)*followersOfOneCredential, maxFollowers) {
			t.Fatalf("%d credentials have %d", n+1, taken)
		}
	}
}

// Each stream has taken one batch, and is about to take its second. The first are cut off at 470 to 850 streams, by how many got large batches.
func TestAConsumerWhoseBatchesHaveOnlyJustBeenSentIsNotCutOff(t *testing.T) {
	readWith := func(streams int) (err error) {
		t.Run(fmt.Sprint(streams), func(t *testing.T) {
			s := serverOfVerdicts(t, feed.Options{})
			var stopped sync.WaitGroup
			var all []*slowConsumer
			for range streams {
				all = append(all, consume(t, s, 1, 1, &stopped))
			}
			stopped.Wait()
			s.sending.mu.Lock()
			held := s.sending.holders.Len()
			s.sending.mu.Unlock()
			if held < streams {
				await.Until(t, "a hang-up", func() bool { return slices.ContainsFunc(all, func(c *slowConsumer) bool { return c.ctx.Err() != nil }) })
				err = fmt.Errorf("%d of %d streams are cut off", streams-held, streams)
			}
		})
		return err
	}
	if err := readWith(200); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "H5-reader-cut-off", func() error { return readWith(1200) })
}

func TestAStreamsFiltersCountTowardsTheQuota(t *testing.T) {
	s := serverOfOldVerdicts(t)
	if _, err := s.reserve(t.Context(), followersOfOneCredential-2); err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for names, refused := range map[int]bool{namesPerFollower: false, 3 * namesPerFollower: true} {
		err := s.ReadVerdicts(&api.ReadRequest{ShardsFromNewest: []uint32{0}, Stations: make([]uint64, names)}, &slowConsumer{ctx: ended, batches: 9, stopped: func() {}})
		if strings.Contains(fmt.Sprint(err), "names in a filter") != refused {
			t.Errorf("a stream with %d names ends with %v", names, err)
		}
	}
}

func TestAFilterCountsOnceForAllStreamsThatNameIt(t *testing.T) {
	s, meters := serverOfOldVerdicts(t), make([]uint64, api.MaxMetersRead)
	var releases []func()
	for stream := range 1024 {
		_, release, err := s.holdSet(t.Context(), meters)
		if err != nil {
			t.Fatalf("stream %d: %v", stream, err)
		}
		releases = append(releases, release)
	}
	for _, release := range releases {
		if want := len(meters) / namesPerFollower; s.followers.all != want {
			t.Fatalf("the filter counts as %d shards, not %d", s.followers.all, want)
		}
		release()
	}
	if s.followers.all != 0 || len(s.filters.sets) != 0 {
		t.Errorf("%d shards and %d filters outlast their streams", s.followers.all, len(s.filters.sets))
	}
}
