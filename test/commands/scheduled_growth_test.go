package commands_test

import (
	"context"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/pki"
)

// slowShare takes no backup until it is told to.
type slowShare struct {
	place.Place
	asked func()
	goOn  chan struct{}
}

func (p slowShare) Put(ctx context.Context, name string, fill func(io.Writer) error) error {
	if strings.HasSuffix(name, ".backup") {
		p.asked()
		<-p.goOn
	}
	return p.Place.Put(ctx, name, fill)
}

func TestABackupSucceedsThoughANodeIsAddedAsItBegins(t *testing.T) {
	s := newSite(t)
	s.register(10)
	s.run("backups setup shelf --new-key backup.key")
	credential, begun := must(pki.LoadCredential(backup.CredentialIn(s.Dir))), make(chan struct{})
	share := slowShare{must(place.At(filepath.Join(s.work, "shelf"))), sync.OnceFunc(func() { close(begun) }), make(chan struct{})}
	scheduler := backup.Scheduler{Cluster: s.client(credential), Credential: credential, Shelf: backup.Shelf{Place: share}, Log: slog.New(slog.DiscardHandler)}
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	running.Go(func() { scheduler.Run(ctx) })
	defer running.Wait()
	defer stop()
	goOn := sync.OnceFunc(func() { close(share.goOn) })
	defer goOn()

	select {
	case <-begun:
	case <-s.oneStep().Done():
		t.Fatal("no backup has begun")
	}
	s.run("cluster add --no-wait " + must(localcluster.FreeAddress()))
	goOn()
	s.awaitBackup("shelf", "")
}
