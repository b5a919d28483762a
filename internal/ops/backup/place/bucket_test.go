package place

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// oneObject is a bucket that has room for one, whose parts come in order.
type oneObject struct {
	mu          sync.Mutex
	parts, data []byte
}

func (o *oneObject) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var in io.Reader = r.Body
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		in = httputil.NewChunkedReader(in)
	}
	body, err := io.ReadAll(in)
	o.mu.Lock()
	defer o.mu.Unlock()
	w.Header().Set("ETag", `"1"`)
	switch query := r.URL.Query(); {
	case err != nil:
		w.WriteHeader(http.StatusInternalServerError)
	case query.Has("uploads"):
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		o.parts = append(o.parts, body...)
	case r.Method == http.MethodPost:
		o.data, o.parts = o.parts, nil
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>meters</Bucket></CompleteMultipartUploadResult>")
	case r.Method == http.MethodPut:
		o.data = body
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(o.data))
	}
}

func wantRoundTrip(t *testing.T, transport http.RoundTripper, address string, size int) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "us-east-1")
	b, err := bucketThrough(transport, address)
	if err != nil {
		t.Fatal(err)
	}
	sent := make([]byte, size)
	rand.Read(sent)
	if err := Write(t.Context(), b, "file", sent); err != nil {
		t.Fatalf("%d bytes: %v", size, err)
	}
	if got, err := Read(t.Context(), b, "file"); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d of %d bytes came back: %v", len(got), size, err)
	}
}

func TestARequestThatStallsIsRepeatedOnAnotherConnection(t *testing.T) {
	var bucket oneObject
	var upload, download atomic.Bool // has stalled
	over := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut && !upload.Swap(true):
			<-over
		case r.Method == http.MethodGet && !download.Swap(true):
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = w.Write(make([]byte, 1<<16))
			<-over
		default:
			bucket.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	defer close(over)
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		t.Fatal(err)
	}
	wantRoundTrip(t, endStalls(transport, 3*time.Second), server.URL+"/meters", partBytes-1)
	if !upload.Load() || !download.Load() {
		t.Error("nothing stalled")
	}
}

// RoundTrip stands in for the network, so that no request leaves the process.
func (o *oneObject) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body == nil {
		r.Body = http.NoBody
	}
	w := httptest.NewRecorder()
	o.ServeHTTP(w, r)
	return w.Result(), r.Body.Close()
}

// The library goes by the host's name.
func TestFilesOfAnySizeGoToGoogleCloudStorage(t *testing.T) {
	for _, size := range []int{1, 2 << 20, partBytes, 2*partBytes + 1} {
		wantRoundTrip(t, new(oneObject), "https://storage.googleapis.com/meters", size)
	}
}

// thinLink takes 90 s for each part.
type thinLink struct{ oneObject }

func (l *thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Query().Has("partNumber") {
		time.Sleep(90 * time.Second)
	}
	return l.oneObject.RoundTrip(r)
}

func TestAnUploadReadsOnWhileAPartIsSent(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "us-east-1")
	synctest.Test(t, func(t *testing.T) {
		link, sent := new(thinLink), make([]byte, 3*partBytes+1)
		rand.Read(sent)
		b, err := bucketThrough(link, "https://bucket.example/meters")
		if err != nil {
			t.Fatal(err)
		}
		err = b.Put(t.Context(), "file", func(w io.Writer) error {
			for chunk := range slices.Chunk(sent, 256<<10) {
				began := time.Now()
				if _, err := w.Write(chunk); err != nil || time.Since(began) >= time.Minute {
					return fmt.Errorf("a write took %v: %w", time.Since(began), err)
				}
			}
			return nil
		})
		if err != nil || !bytes.Equal(link.data, sent) {
			t.Errorf("%d of %d bytes are stored: %v", len(link.data), len(sent), err)
		}
	})
}
