package counters

import (
	"errors"
	"fmt"
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Check returns the first broken invariant that it finds. It reads every row.
func (s *Sets) Check() error {
	if err := errors.Join(s.gaps.Check(), s.digests.Check()); err != nil {
		return err
	}
	for r := range table.Row(s.gaps.Rows()) {
		if g := gap(s.gaps.At(r)); !table.IsFree(g) && (int(g.session()) >= s.rows.Rows() || table.IsFree(s.rows.At(g.session()))) {
			return fmt.Errorf("gap %d is of row %d, which has no session", r, g.session())
		}
	}
	for r := range table.Row(s.rows.Rows()) {
		if err := s.checkSet(r); err != nil {
			return fmt.Errorf("the counters of row %d: %w", r, err)
		}
	}
	return nil
}

func (s *Sets) checkSet(r table.Row) error {
	w, k, gaps := s.at(r), s.keptOnlyOf(r), s.gaps.inOrder(r)
	switch {
	case w.Session[record.TrackedAt] > record.TrackedFromZero || uint32(w.Tracked()) > w.Next() || w.accountedFrom() > w.bottom():
		return fmt.Errorf("the window reaches below counter 0, from %d", w.Next())
	case len(gaps) > s.limits.GapsOfOneSession+s.limits.pacedGaps():
		return fmt.Errorf("it has %d gaps", len(gaps))
	case k.to > w.bottom() || !k.taken.valid(k.to):
		return fmt.Errorf("%+v is open to kept frames, and the window begins at %d", k, w.bottom())
	}
	if plain := newGaps(); s.gaps.ordered[r] != nil {
		if plain.Table = s.gaps.Table; !slices.Equal(s.gaps.ordered[r], plain.rowsInOrder(r)) {
			return errors.New("its list of gaps differs from the table")
		}
	}
	for i, g := range gaps {
		if g.first()%pageCounters != 0 || g.end()-g.first() < pageCounters || g.size() == 0 || i > 0 && gaps[i-1].end() > g.first() {
			return fmt.Errorf("the gap from %d to %d is empty, misplaced or overlaps another", g.first(), g.end())
		}
	}
	older, newer := s.gaps.runs(r), s.holes.runs(r, w)
	if prelude := (runs{{0, w.preludeBelow()}}); len(older.and(prelude))+len(newer.and(prelude)) > 0 {
		return fmt.Errorf("the gaps %v or the ring's %v reach into the prelude %v", older, newer, prelude)
	}
	if len(older) > 0 && len(newer) > 0 && older[len(older)-1].to > newer[0].from {
		return fmt.Errorf("the gaps %v do not lie below the ring's %v", older, newer)
	}
	if open := s.belowWindow(r); len(open) > 0 && (open[0].from < k.to || open[len(open)-1].to > w.bottom()) {
		return fmt.Errorf("the gaps %v do not lie between %d and the window, at %d", open, k.to, w.bottom())
	}
	return nil
}
