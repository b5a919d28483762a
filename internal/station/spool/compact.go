package spool

import (
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// compact rewrites one segment without its settled reports, once room is getting short.
// Otherwise a few refused reports in each would fill the spool with acknowledged ones.
func (s *Spool) compact(now time.Time) error {
	if s.used <= s.limit/2 {
		return nil
	}
	i := slices.IndexFunc(s.segments, func(g *segment) bool { return g.isSparse() && !now.Before(g.compactAt) })
	if i < 0 || s.active != nil && i == len(s.segments)-1 {
		return nil
	}
	g := s.segments[i]
	g.compactAt, g.compactRest = now.Add(g.compactRest), longer(g.compactRest)
	data, err := os.ReadFile(g.path)
	records, _ := scan(data)
	if err != nil || len(records) < g.records { // the next read may give them all
		return err
	}
	records = slices.DeleteFunc(records, func(r record) bool { return g.isIn(&g.settled, r.report.Id) })
	var rest []byte
	for _, r := range records {
		rest = r.appendTo(rest)
	}
	if err := replace(g.path, rest, true); err != nil {
		return err
	}
	s.used += onDisk(int64(len(rest))) - onDisk(g.bytes)
	g.bytes, g.records, g.read, g.settled = int64(len(rest)), len(records), 0, big.Int{}
	g.settledCount, g.compactRest = 0, 0
	return nil
}

func (g *segment) isSparse() bool {
	return !g.unread && g.bytes > blockBytes && 2*g.settledCount > g.records
}

// replace leaves a file with its old content or its new. If durable, that holds even after a power cut.
func replace(path string, content []byte, durable bool) error {
	draft := filepath.Join(filepath.Dir(path), "draft") // one name, so that crashes leave at most one behind
	err := os.WriteFile(draft, content, 0o600)
	if err == nil && durable {
		err = Sync([]string{draft})
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, path)
}
