//go:build integration && unix

package dashboard

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

func statusOf(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestAViewerWorksBehindTheManualsLoginProxy(t *testing.T) {
	const token, serial = "a-secret-of-the-proxy", `<b>W&1</b>`
	s, dir := newSite(t), t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	s.offer(s.station(), s.join(fakeMeter, 0x26000001), 3, time.Time{}, 0)
	must(s.admin.ConfigureMeters(t.Context(), slices.Values([]*api.Meter{{DevEui: fakeMeter, ExternalId: new(serial), Tags: []*api.Tag{{Name: "district", Value: "<b>Süd"}}}})))
	must(0, provision.Issuer{Authority: s.Authority, Servers: s.Servers(), ValidFor: time.Hour}.Issue(pki.Identity{Role: pki.Viewer, Name: "desk"}, path("desk.pem")))

	inner, outer := must(localcluster.FreeAddress()), must(localcluster.FreeAddress())
	location := regexp.MustCompile(`(?s)location /reweave/ \{.*?\}`).Find(must(os.ReadFile("../../../docs/dashboard.md")))
	config := fmt.Sprintf("daemon off; master_process off; pid pid; events {} http { access_log off; server { listen %s; %s } }", outer,
		strings.NewReplacer("127.0.0.1:9471", inner, "TOKEN", token, "/etc/nginx/reweave.htpasswd", path("users")).Replace(string(location)))
	must(0, os.WriteFile(path("nginx.conf"), []byte(config), 0o600))
	must(0, os.WriteFile(path("users"), []byte("ann:{PLAIN}secret\n"), 0o600))
	for name, argv := range map[string][]string{
		"dashboard": {"env", "REWEAVE_DASHBOARD_TOKEN=" + token, clustertest.Binary(t), "dashboard", "--credential", path("desk.pem"), "--listen", inner},
		"nginx":     {"nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr"},
	} {
		p := &localcluster.Process{Log: path(name + ".log"), Argv: argv}
		must(0, p.Start())
		t.Cleanup(p.Kill)
	}
	await.Until(t, "both to refuse a stranger", func() bool {
		return statusOf("http://"+inner+"/v1/view") == http.StatusForbidden && statusOf("http://"+outer+"/reweave/v1/view") == http.StatusUnauthorized
	})
	if log := string(must(os.ReadFile(path("dashboard.log")))); strings.Contains(log, token) {
		t.Errorf("the log has the token: %s", log)
	}

	b := open(t, "http://ann:secret@"+outer+"/reweave/icon.svg") // as if typed into the browser's dialog
	b.do(chromedp.Navigate("http://" + outer + "/reweave"))
	b.sees("#fleet", "1 meter session")
	b.lookUp(strings.ToLower(serial), "3")
	b.sees("#story", "from a clean copy")
	b.enter("meter", serial)
	b.click("#meter-choice button")
	b.sees("#history", "70b3d57ed0000001 has the external id "+serial)
	b.sees("#history", "Its tags are district=<b>Süd.")
	b.save("behind-proxy")
	if tab := b.inNewTab(); tab.text("location.pathname") != "/reweave/" {
		t.Errorf("the page is at %s", tab.text("location.href"))
	} else {
		tab.sees("#history", "1 delivered")
	}
	b.catchDownloads()
	b.click(`[data-save="stations.csv"]`)
	b.until(`saved.includes("0000000000000001")`)
	b.enter("meter", "W-404")
	b.click("#meter-choice button")
	b.sees("#history", `no meter has the external id "W-404"`)

	must(0, os.Remove(path("users")))
	b.sees("body", "Your login has ended")
}
