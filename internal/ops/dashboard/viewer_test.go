package dashboard

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestRequests(t *testing.T) {
	v := serve(t, newFakeCluster(t, 10, 1))
	for v.monitor.latest.Load().Health == nil {
		time.Sleep(time.Millisecond)
	}
	base, token, _ := strings.Cut(v.Link(), "#")
	const explain = "v1/explain?eui=70B3D57ED0000001&fcnt="
	for _, c := range []struct {
		path, token string
		code        int
		body        string
	}{
		{"", "", 200, "<title>Reweave"},
		{"v1/view", "", 401, "whole link"},
		{"v1/view", token[1:], 401, "whole link"},
		{"v1/view?token=" + token, "", 401, "whole link"},
		{explain + "7", "", 401, "whole link"},
		{"v1/view", token, 200, `"state":"healthy"`},
		{explain + "+7+", token, 200, "2 damaged copies"},
		{explain + "4294967296", token, 400, "whole number"},
		{"v1/report?format=csv", "", 401, "whole link"},
		{"v1/report?period=7d", token, 200, `"rescued":1400`},
		{"v1/report?period=soon", token, 400, "is no time"},
		{"v1/report?format=csv", token, 200, `type,"'=1+1<img`},
		{"v1/report?format=html", token, 200, "&lt;img"},
		{"v1/worst?format=csv", token, 200, `70b3d57ed0000018,3,0,unspecified,"'=1+1`},
		{"v1/stations?format=csv", token, 200, "000000000000001b,false,-,0,0,0,9000,700,80"},
		{"v1/history?meter=70b3d57ed0000001", token, 200, `"missing":2`},
		{"v1/history?meter=70b3", token, 400, "16 hex"},
		{"v1/explain?eui=70b3&fcnt=7", token, 400, "16 hex"},
		{"v1/explain?eui=0000000000000002&fcnt=7", token, 404, "no such meter"},
	} {
		request, _ := http.NewRequest(http.MethodGet, base+c.path, nil)
		request.Header.Set("Authorization", "Bearer "+c.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != c.code || !strings.Contains(string(body), c.body) {
			t.Errorf("%q gave %d %.200s, want %d with %q", c.path, response.StatusCode, body, c.code, c.body)
		}
		if response.Header.Get("Content-Security-Policy") != policy {
			t.Errorf("%q came without the policy", c.path)
		}
	}
}

func TestRefusesToListenOnEveryInterface(t *testing.T) {
	if _, err := Listen(":0", nil); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Fatalf("got %v, want a refusal", err)
	}
}
