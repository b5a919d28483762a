package webhook

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/google/uuid"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/jsonout"
	"fernmoor.example/reweave/internal/edge/forward/uplink"
)

const (
	answerWithin = 2 * time.Minute
	// A busy receiver is left alone for as long as it asks, within these bounds.
	shortestRest, longestRest = 250 * time.Millisecond, time.Minute
	// longestAnswer is how much of an answer's body is read, only so that its connection can be used again.
	longestAnswer = 64 << 10
)

var errErased = errors.New("a meter was erased before its reading had left")

func isErased(p *forward.Item) bool { return p.Reading.Erased }

// answer is what became of one request.
type answer struct {
	fate     forward.Fate
	status   int
	busyFor  time.Duration // if it was refused for now
	err      error         // unless it was delivered
	size     size
	heldBack bool // by the forwarder itself
	timedOut bool
}

// post follows no redirect, which would hand readings to a host that the operator did not name.
func (r *Receiver) post(ctx context.Context, batch []*forward.Item) (a answer) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerWithin, errors.New("no answer in 2 minutes"))
	defer cancel()
	body := &upload{all: r.encode(batch), mayLeave: func() error {
		if err := forward.AwaitTenure(ctx, batch); err != nil {
			return err
		}
		if err := forward.Recheck(ctx, batch); err != nil || !slices.ContainsFunc(batch, isErased) {
			return err
		}
		return errErased
	}}
	defer func() { a.size = size{len(batch), len(body.all)} }()
	request, err := r.request(ctx, body)
	if err != nil {
		return answer{fate: forward.Unsent, err: err}
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil && body.stop() {
		return answer{fate: forward.Unsure, err: err, timedOut: ctx.Err() != nil}
	} else if err != nil {
		return answer{fate: forward.Unsent, err: cmp.Or(body.heldBack, err), heldBack: body.heldBack != nil, timedOut: ctx.Err() != nil || os.IsTimeout(err)}
	}
	defer body.stop() // an answer can come early, and the transport must not touch the batch afterwards
	defer response.Body.Close()
	defer time.AfterFunc(idleFor, cancel).Stop()
	_, _ = io.CopyN(io.Discard, response.Body, longestAnswer) // the status has decided
	return judge(response)
}

func (r *Receiver) encode(batch []*forward.Item) []byte {
	const usualEventBytes = 800
	events := make(jsonout.Text, 0, usualEventBytes*len(batch)).Array("")
	for _, p := range batch {
		events = uplink.Append(events, r.config.Application, p.Reading, p.Replay)
	}
	return events.EndArray()
}

// request has a new id each time, since a batch that is sent again may be cut elsewhere. The readings' own ids stay the same.
func (r *Receiver) request(ctx context.Context, body *upload) (*http.Request, error) {
	id, now := uuid.NewString(), time.Now()
	signature, err := r.signer.Sign(id, now, body.all)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.config.URL, nil)
	if err != nil {
		return nil, err
	}
	request.Body, request.ContentLength = body.attempt(), int64(len(body.all))
	request.GetBody = func() (io.ReadCloser, error) { return body.attempt(), nil }
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "reweave")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	if r.config.Authorization != "" {
		request.Header.Set("Authorization", r.config.Authorization)
	}
	return request, nil
}

// judge takes a status for a refusal only if that says that nothing was done. A bare 503 does not:
// Envoy gives one when the server behind it hangs up, perhaps after storing the batch.
func judge(response *http.Response) answer {
	status, after := response.StatusCode, response.Header.Get("Retry-After")
	a := answer{fate: forward.Unsent, status: status, err: fmt.Errorf("it answers %d %s", status, http.StatusText(status))}
	switch {
	case status/100 == 2:
		return answer{fate: forward.Delivered, status: status}
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable && after != "":
		seconds, _ := strconv.ParseUint(after, 10, 31) // a date gives 0, since the clocks may differ
		a.busyFor = min(max(time.Duration(seconds)*time.Second, shortestRest), longestRest)
	case status/100 == 4, status/100 == 3 && status != http.StatusSeeOther && status != http.StatusFound:
	default:
		a.fate = forward.Unsure
	}
	return a
}

// upload is a request's body. A receiver that lacks any of it cannot check the signature, and so has taken nothing.
type upload struct {
	all []byte
	// mayLeave is asked just before the last bytes go, since HTTP has no way to cut off a frozen forwarder.
	mayLeave func() error
	heldBack error // what it said
	mu       sync.Mutex
	current  *bytes.Reader // nil once stopped
}

// attempt replaces any earlier one. The transport makes another only when it knows that the server did not act on the last.
func (u *upload) attempt() io.ReadCloser {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.current = bytes.NewReader(u.all)
	return io.NopCloser(attempt{u, u.current})
}

// stop lets no more out, and reports whether all of it may have left.
func (u *upload) stop() (whole bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	whole, u.current = u.current.Len() == 0, nil
	return whole
}

type attempt struct {
	of   *upload
	rest *bytes.Reader
}

func (a attempt) Read(p []byte) (int, error) {
	a.of.mu.Lock()
	defer a.of.mu.Unlock()
	if a.of.current != a.rest {
		return 0, io.ErrClosedPipe
	}
	if left := a.rest.Len(); left > 0 && left <= len(p) {
		if a.of.heldBack = a.of.mayLeave(); a.of.heldBack != nil {
			return 0, a.of.heldBack
		}
	}
	return a.rest.Read(p)
}
