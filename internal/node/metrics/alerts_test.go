package metrics

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// Each selector in the example alerts must match a series that a node exports,
// and the manual must list every metric.
func TestAlertsAndDocsUseRealMetrics(t *testing.T) {
	text := scrape(busyNode()) + scrapeStations(&api.StationStatus{LastReportUnixMs: time.Now().UnixMilli()})
	read := func(path string) string {
		content, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	manual := read("docs/monitoring.md")
	selector := regexp.MustCompile(`(reweave_\w+)(?:\{(\w+)=~?"([^"]*)"\})?`)
	for _, m := range selector.FindAllStringSubmatch(read("deploy/prometheus/alerts.yml")+manual, -1) {
		if strings.HasPrefix(m[1], "reweave_agent_") || strings.HasPrefix(m[1], "reweave_forward_") || strings.HasPrefix(m[1], "reweave_sync_") {
			continue // not a node's
		}
		series := `(?m)^(# TYPE )?` + m[1] + `[ {]`
		if m[2] != "" {
			series = `(?m)^` + m[1] + `\{` + m[2] + `="(` + m[3] + `)"\}`
		}
		if !regexp.MustCompile(series).MatchString(text) {
			t.Errorf("no node exports %s", m[0])
		}
	}
	for _, m := range regexp.MustCompile(`# TYPE (reweave_\w+)`).FindAllStringSubmatch(text, -1) {
		if !strings.Contains(manual, "`"+m[1]+"`") {
			t.Errorf("docs/monitoring.md does not list %s", m[1])
		}
	}
}
