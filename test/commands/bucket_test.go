//go:build integration

package commands_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/backup/place"
)

const bucketID, bucketSecret = "only-for", "these-tests"

// These replace any real keys, for the whole program, since its tests run side by side.
func init() {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": bucketID, "AWS_SECRET_ACCESS_KEY": bucketSecret, "AWS_SESSION_TOKEN": "", "AWS_REGION": ""} {
		must(0, os.Setenv(name, value))
	}
}

// startS3 runs SeaweedFS on loopback, with the bucket "backups".
func startS3(t *testing.T) (*minio.Client, *url.URL) {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Fatal("install SeaweedFS, as .ci/run does: ", err)
	}
	dir := t.TempDir()
	config := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, bucketID, bucketSecret)
	must(0, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600))
	server := &localcluster.Process{Log: filepath.Join(dir, "log"), Argv: []string{weed, "-logtostderr", "server", "-dir", dir, "-ip", "127.0.0.1", "-s3", "-s3.config", filepath.Join(dir, "s3.json"),
		"-master.telemetry=false", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=1MiB"}}
	var address string
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address = must(localcluster.FreeAddress())
		server.Argv = append(server.Argv, "-"+flag, strings.TrimPrefix(address, "127.0.0.1:"))
	}
	must(0, server.Start())
	t.Cleanup(func() {
		if server.Kill(); t.Failed() {
			t.Log(server.LogTail())
		}
	})
	s3 := must(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(bucketID, bucketSecret, "")}))
	await.Until(t, "a bucket", func() bool { return s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil })
	return s3, &url.URL{Scheme: "http", Host: address}
}

func TestBackupsInABucket(t *testing.T) {
	s := newSite(t)
	_, server := startS3(t)
	s.refused(fmt.Sprint("backups setup --new-key backup.key ", server, "/missing"), "bucket does not exist")
	checkErasuresOutlastARestore(s, fmt.Sprint(server, "/backups/prod/"))
}

func TestABucketKeepsWholeFilesOrNone(t *testing.T) {
	t.Parallel()
	s3, server := startS3(t)
	// The proxy cuts off every other response that has a large range.
	var ranges atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusPartialContent && r.ContentLength > 1<<20 && ranges.Add(1)%2 == 1 {
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(r.Body, 100_000), r.Body}
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	ctx, bucket := t.Context(), must(place.At(front.URL+"/backups/a b"))
	large := make([]byte, 35<<20)
	must(rand.NewChaCha8([32]byte{}).Read(large))
	for _, content := range [][]byte{nil, large[:1], large[:1<<20], large} {
		must(0, place.Write(ctx, bucket, "1.backup", content))
		if got := must(place.Read(ctx, bucket, "1.backup")); !bytes.Equal(got, content) {
			t.Errorf("%d bytes came back as %d others", len(content), len(got))
		}
	}
	for _, cutAt := range []int{10, 2 << 20, 20 << 20} {
		if err := bucket.Put(ctx, "2.backup", func(w io.Writer) error {
			must(w.Write(large[:cutAt]))
			return io.ErrUnexpectedEOF
		}); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a file that failed after %d bytes: %v", cutAt, err)
		}
	}
	if _, err := bucket.Open(ctx, "2.backup"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("what failed opens with %v", err)
	}
	must(0, place.Write(ctx, must(place.At(front.URL+"/backups/a b/deeper")), "3.backup", nil))
	if files := must(bucket.List(ctx)); len(files) != 1 || files[0].Name != "1.backup" || files[0].Bytes != int64(len(large)) || ranges.Load() == 0 {
		t.Errorf("after %d ranges it lists %v", ranges.Load(), files)
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := bucket.List(ended); err == nil {
		t.Error("a list that was cut short passes for whole")
	}

	must(minio.Core{Client: s3}.NewMultipartUpload(ctx, "backups", "a b/4.backup", minio.PutObjectOptions{}))
	must(0, bucket.Remove(ctx, "1.backup"))
	for _, want := range []int{1, 0} {
		must(0, bucket.Tidy(ctx, func(f place.File) bool { return want == 0 && f.Name == "4.backup" }))
		if left := must(minio.Core{Client: s3}.ListMultipartUploads(ctx, "backups", "", "", "", "", 10)).Uploads; len(left) != want {
			t.Errorf("the unfinished uploads are %v, want %d", left, want)
		}
	}
	if files := must(bucket.List(ctx)); len(files) > 0 {
		t.Errorf("it still has %v", files)
	}
}
