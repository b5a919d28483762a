package report

import (
	_ "embed"
	"html/template"
	"io"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"count": count, "percent": percent, "label": Row.label, "ifAny": Figures.percentIfAny,
}).Parse(pageText))

// plot has a bar for each day, in a box of 100 by 100.
type plot struct {
	Title, Class, Top, First, Last string
	Bars                           []bar
}

type bar struct {
	X, Y, Width, Height float64
	Tip                 string
}

func (r Report) plot(title, class string, value func(Figures) float64, format func(Figures, float64) string) plot {
	p := plot{Title: title, Class: class}
	var top, bottom float64
	for _, d := range r.Days {
		top, bottom = max(top, value(d.Figures)), min(bottom, value(d.Figures))
	}
	scale, step := 100/max(top-bottom, 1e-9), 100/float64(max(len(r.Days), 1))
	for i, d := range r.Days {
		v, width := value(d.Figures), min(0.8*step, 8)
		p.Bars = append(p.Bars, bar{step*(float64(i)+0.5) - width/2, (top - max(v, 0)) * scale, width, max(v, -v) * scale, d.Name + ": " + format(d.Figures, v)})
		p.First, p.Last = r.Days[0].Name, d.Name
	}
	p.Top = format(r.Figures, bottom) + " to " + format(r.Figures, top)
	return p
}

// WritePage writes one HTML page with plots, which has no script and loads nothing.
func (r Report) WritePage(w io.Writer) error {
	return page.Execute(w, struct {
		Report
		Period    string
		Plots     []plot
		Divisions []division
	}{r, r.period(), []plot{
		r.plot("Delivered", "delivered", func(f Figures) float64 { return float64(f.Delivered) }, func(_ Figures, n float64) string { return count(uint64(n)) }),
		r.plot("Rescued, of those sent", "rescued", func(f Figures) float64 { return f.share(f.Rescued) }, Figures.percentIfAny),
		r.plot("Missing, of those expected", "lost", func(f Figures) float64 { return f.ofExpected(f.Missing) }, Figures.percentIfAny),
	}, r.divisions()})
}
