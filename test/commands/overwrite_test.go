package commands_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"fernmoor.example/reweave/internal/lab/localcluster"
)

func encrypted(to age.Recipient, text string) string {
	var file bytes.Buffer
	w := must(age.Encrypt(&file, to))
	must(io.WriteString(w, text))
	must(0, w.Close())
	return file.String()
}

func TestNoCommandWritesOverAFileThatIsNotItsOwn(t *testing.T) {
	s := newSite(t)
	other := must(localcluster.Start(s.ctx, localcluster.Config{Dir: t.TempDir(), Binary: program, Shards: 1}))
	s.run("backup other.backup --credential " + other.Dir.Admin() + withPassphrase)
	other.Close()
	othersBackup := string(must(os.ReadFile(filepath.Join(s.work, "other.backup"))))

	_, phrase, _ := strings.Cut(withPassphrase, "=")
	samePhrase := must(age.NewScryptRecipient(phrase))
	samePhrase.SetWorkFactor(10)
	const log, cursors = `{"meter":1}` + "\n", `{"version":1,"cluster":"another","audit":false,"cursors":{"0":7}}`
	for _, c := range []struct{ command, content, why string }{
		{"pilot --log precious", log, "exists"},
		{"sim run --scenario normal --profile lean --duration 1s --cpu-profile precious", log, "exists"},
		{"backup precious", encrypted(must(age.GenerateHybridIdentity()).Recipient(), "payroll"), "stays as it is"},
		{"backup precious", encrypted(samePhrase, "a longer text than a backup's first word"), "stays as it is"},
		{"backup precious", othersBackup, "another cluster"},
		{"tail --no-follow --cursors precious", log, "not a cursors file"},
		{"sync things-stack http://127.0.0.1:1 water --once --state precious REWEAVE_API_KEY=x", cursors, "not a state file"},
	} {
		s.write("precious", c.content)
		s.refused(c.command+withPassphrase, c.why)
		if string(must(os.ReadFile(filepath.Join(s.work, "precious")))) != c.content {
			t.Errorf("%s changed the file", c.command)
		}
	}

	// A backup does replace the last one of its own cluster.
	s.run("backup site.backup" + withPassphrase)
	s.run("backup site.backup" + withPassphrase)

	// The credential of a new node goes beside the authority, where another cluster's may lie.
	s.check(os.MkdirAll(s.Dir.Node(4), 0o700))
	s.check(os.Rename(other.Dir.NodeCredential(1), s.Dir.NodeCredential(4)))
	s.refused("cluster add --no-wait 127.0.0.1:1", "stays as it is")
}
