// Package dashboard serves a live view of a cluster to a browser on the same
// machine, or to a login proxy there.
//
// The viewer runs where its credential is, and asks the cluster over the
// Admin API. Nodes serve no pages, so no secret crosses a network without TLS,
// and the view outlives any node.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/report"
)

// Source is the part of the Admin service that the dashboard reads.
type Source interface {
	health.Source
	report.Registry
	lookup.Finder
	GetAccounts(context.Context, *api.AccountsRequest) (*api.Accounts, error)
	GetMeterHistory(context.Context, *api.MeterHistoryRequest) (*api.MeterHistory, error)
	Explain(context.Context, *api.ExplainRequest) (*api.Explanation, error)
}

//go:embed page
var embedded embed.FS

// policy lets the page load only its own files, and makes the browser refuse
// any string that a script would hand to the HTML parser.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Viewer is a dashboard with its port open.
type Viewer struct {
	listener net.Listener
	source   Source
	monitor  *monitor
	// token keeps out the machine's other users and the browser's other pages.
	// It is no cookie, because a browser sends those to every port of a host.
	token string
	// proxied says that a proxy adds the token, and that no browser has it.
	proxied bool
}

// Listen opens a port, which must be on loopback: the viewer speaks plain HTTP.
func Listen(address string, source Source) (*Viewer, error) {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("dashboard: %w", err)
	}
	if !at.IP.IsLoopback() {
		return nil, fmt.Errorf("dashboard: %s is not a loopback address, and readings must not cross a network without TLS; "+
			"run the dashboard where the browser is, forward its port with ssh -L, or put a proxy with TLS on this machine", address)
	}
	listener, err := net.ListenTCP("tcp", at)
	if err != nil {
		return nil, fmt.Errorf("dashboard: %w", err)
	}
	return &Viewer{listener: listener, source: source, monitor: newMonitor(), token: rand.Text()}, nil
}

// Link opens the dashboard for as long as this viewer runs. The token is in
// the fragment, which a browser puts in no request and no Referer.
func (v *Viewer) Link() string {
	address := "http://" + v.listener.Addr().String() + "/"
	if v.proxied { // its token lasts, and so must stay out of logs
		return address
	}
	return address + "#" + v.token
}

var proxyToken = regexp.MustCompile(`^[!-~]{16,}$`)

// TrustProxy must come before Serve. It takes the token that a login proxy adds to the requests of those whom it has let in.
func (v *Viewer) TrustProxy(token string) error {
	if !proxyToken.MatchString(token) {
		return errors.New("a token needs at least 16 characters of ASCII, and no space")
	}
	v.token, v.proxied = token, true
	return nil
}

// Serve watches the cluster and serves the page until ctx ends.
func (v *Viewer) Serve(ctx context.Context) error {
	page, err := fs.Sub(embedded, "page")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	for name, ask := range map[string]question{
		"view": v.view, "explain": v.explain, "history": v.history, "report": v.report, "worst": v.worst, "stations": v.stations, "worklist": v.worklist, "silent": v.silent,
	} {
		mux.Handle("GET /v1/"+name, v.guard(ask))
	}
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})}

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(v.listener) })
	tasks.Go(func() error {
		v.monitor.run(ctx, v.source)
		return server.Close()
	})
	if err := tasks.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (v *Viewer) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+v.token)) != 1 {
			if v.proxied { // a 401 would have the browser forget the user's login
				(&failure{Message: "Open the dashboard through its proxy. If you have, the proxy does not add the header " +
					"`Authorization: Bearer` with the token of REWEAVE_DASHBOARD_TOKEN.", code: http.StatusForbidden}).write(w)
				return
			}
			w.Header().Set("WWW-Authenticate", "Bearer")
			(&failure{Message: "Open the whole link that `reweave dashboard` printed. Each run prints a new one. " +
				"It then leads to what this address names.", code: http.StatusUnauthorized}).write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
