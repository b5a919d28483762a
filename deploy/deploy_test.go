//go:build integration

// Package deploy_test checks the example files with the programs that read them.
package deploy_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func run(t *testing.T, name string, args ...string) []byte {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return out
}

func TestPrometheusFiles(t *testing.T) {
	run(t, "promtool", "check", "config", "prometheus/prometheus.yml")
	run(t, "promtool", "test", "rules", "prometheus/alerts_test.yml")
}

func TestSystemdUnits(t *testing.T) {
	// systemd-analyze wants the program to exist, so this one stands in for it.
	program, err := os.Executable()
	units, _ := filepath.Glob("systemd/*.service")
	if err != nil || len(units) == 0 {
		t.Fatalf("%d units, error %v", len(units), err)
	}
	installed := regexp.MustCompile(`ExecStart=reweave(-station)?`)
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), filepath.Base(unit))
		if err := os.WriteFile(path, installed.ReplaceAllLiteral(text, []byte("ExecStart="+program)), 0o644); err != nil {
			t.Fatal(err)
		}
		// A misspelt setting is only a warning, with an exit code of 0.
		if out := run(t, "systemd-analyze", "verify", path); bytes.Contains(out, []byte("reweave-")) {
			t.Errorf("%s", out)
		}
	}
}
