package releases

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

// TestTheTimesOfABacklog spools four rounds of readings, 2 s apart, for each pairing of agent and nodes.
// Only the last release's nodes can run beside this one's.
func TestTheTimesOfABacklog(t *testing.T) {
	for _, c := range []struct {
		earlier  string
		newAgent bool
		newNodes int
	}{
		{"ca0658d6", false, 3}, {"ca0658d6", true, 0}, {"ca0658d6", true, 3},
		{"db888d70", false, 3}, {"db888d70", true, 0}, {"db888d70", true, 1}, {"db888d70", true, 2},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s, f := newSite(t, c.earlier), profiles
			s.register(s.earlier, f)
			s.restart(s.this, s.nodes[:c.newNodes]...)
			if c.newNodes == len(s.nodes) {
				s.repeat(s.this, "cluster", "finalize", "--yes")
			}
			if c.newAgent {
				s.restart(s.this, s.agent)
				s.gateway.Pull()
			}
			s.repeat(s.this, "status", "--nodes-only")
			s.killNodes()
			var began, ended [5]time.Time
			for _, fcnt := range []uint32{1, 2, 3, 4} {
				began[fcnt] = time.Now()
				s.send(f, fcnt)
				ended[fcnt] = time.Now()
				time.Sleep(2 * time.Second)
			}
			time.Sleep(10 * time.Second)
			for _, n := range s.nodes {
				s.restart(n.Argv[0], n)
			}
			var out string
			s.eventually("every reading, once", func() (err error) {
				if out, err = s.try(s.this, "tail", "--no-follow"); err == nil && strings.Count(out, "\n") != 4*meters {
					err = fmt.Errorf("%d readings", strings.Count(out, "\n"))
				}
				return err
			})
			var early, late time.Duration
			for line := range strings.Lines(out) {
				var r struct {
					FCnt uint32    `json:"fcnt"`
					Time time.Time `json:"time"`
				}
				must(0, json.Unmarshal([]byte(line), &r))
				early, late = max(early, began[r.FCnt].Sub(r.Time)), max(late, r.Time.Sub(ended[r.FCnt]))
			}
			t.Logf("readings are dated up to %v early and %v late", early, late)
			if (c.earlier == "db888d70" || c.newAgent && c.newNodes == len(s.nodes)) && max(early, late) > time.Second {
				t.Error("agents and nodes from 0.6 on should give each its own time")
			}
		})
	}
}
