//go:build integration

package dashboard

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a directory in which to save what the browser shows")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type browser struct {
	*testing.T
	ctx context.Context
}

// open shows a link in a new Chromium, whose clock is far from UTC. An exception, a breach of the policy or a
// request to another host fails the test.
func open(t *testing.T, link string) browser {
	ctx, cancel := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Env("TZ=America/Los_Angeles"), chromedp.WSURLReadTimeout(time.Minute))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	t.Cleanup(func() { cancel(); <-done })
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.Source != "network" { // a refused request, which tests ask for
				t.Errorf("console: %s", m)
			}
		}
	}()
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(link))
	return b
}

// inNewTab opens the page's address as a person would, who had copied it.
func (b browser) inNewTab() browser {
	b.Helper()
	ctx, cancel := chromedp.NewContext(b.ctx)
	b.Cleanup(cancel)
	tab := browser{b.T, ctx}
	tab.do(chromedp.Navigate(b.text("location.href")))
	return tab
}

func (b browser) text(expression string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
	if err != nil {
		b.Fatal(err)
	}
	return text
}

// click clicks an element once it is there, even if the page moves meanwhile.
func (b browser) click(selector string) {
	b.Helper()
	b.until(fmt.Sprintf("(e => (e?.click(), !!e))(document.querySelector(%q))", selector))
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// until waits for a JavaScript expression to be true.
func (b browser) until(expression string) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if ok, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression)); ok {
			return
		} else if err != nil || time.Now().After(deadline) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.Fatalf("never true (%v): %s\nThe page says:\n%s", err, expression, text)
		}
	}
}

func (b browser) sees(selector, text string) {
	b.Helper()
	b.until(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q) === true", selector, text))
}

func (b browser) counts(selector string, n int) {
	b.Helper()
	b.until(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, n))
}

func (b browser) lookUp(eui, fcnt string) {
	b.Helper()
	b.do(chromedp.Evaluate[chromedp.Void]("document.querySelector('#lookup').reset()"),
		chromedp.SendKeys(chromedp.CSS("[name=eui]"), eui), chromedp.SendKeys(chromedp.CSS("[name=fcnt]"), fcnt+"\r"))
}

func (b browser) run(script string) {
	b.Helper()
	b.do(chromedp.Evaluate[chromedp.Void]("void (() => {" + script + "})()"))
}

// enter fills in fields, which are given as name and value by turns, and submits nothing.
func (b browser) enter(fields ...string) {
	b.Helper()
	for pair := range slices.Chunk(fields, 2) {
		b.run(fmt.Sprintf(`document.querySelector("[name=%s]").value = %q`, pair[0], pair[1]))
	}
}

// catchDownloads has the page add the text of each file that it saves to the variable saved.
func (b browser) catchDownloads() {
	b.Helper()
	b.run(`window.saved = ""; const click = HTMLElement.prototype.click;
		HTMLAnchorElement.prototype.click = function () { if (!this.download) click.call(this); };
		URL.createObjectURL = (blob) => void blob.text().then((text) => (saved += text))`)
}

func (b browser) save(name string) {
	if *screenshots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestBrowserShowsTheStorm(t *testing.T) {
	for _, stations := range []int{1800, 18000} {
		t.Run(fmt.Sprint(stations), func(t *testing.T) {
			b := open(t, serve(t, newFakeCluster(t, stations, 200)).Link())
			b.sees("#map-summary", "200 with heavy damage")
			// The red pixels are there, and in one part of the map.
			b.until(`(() => {
				const c = document.querySelector("#map canvas"), {data} = c.getContext("2d", {willReadFrequently: true}).getImageData(0, 0, c.width, c.height), xs = [];
				for (let i = 0; i < data.length; i += 4) if (data[i] > 240 && data[i+1] < 130 && data[i+3] > 240) xs.push(i / 4 % c.width);
				return xs.length > 100 && Math.max(...xs) - Math.min(...xs) < c.width / 2;
			})()`)
			b.sees("#fleet", "27,000,000 meter sessions")
			b.sees("#accounts", "The first 400 of")
			b.save(fmt.Sprint("storm-", stations))
		})
	}
}

func TestBrowserFollowsTheCluster(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#state", "healthy")
	b.until(`location.hash === ""`)
	b.until(`Math.abs(parseFloat(document.querySelector("#rescued .figure span").textContent) - 480) < 48`)
	b.until(`Math.abs(parseFloat(document.querySelector("#lost .figure span").textContent) - 120) < 24`)
	b.sees("#meters", "70b3d57ed0000001")
	b.sees("#meters", "W-"+markup+"district="+markup)
	b.sees("#recent", "W-"+markup)
	b.counts("#shards .healthy", fakeShards+1)

	b.counts(".byte.wrong", 13)
	b.counts(".sent .byte.solved", 2)
	b.counts(".sent .byte.taken", 62)
	b.until(`document.querySelectorAll(".chunk.marked").length > 0`)
	b.click("#recent a")
	b.sees("#story", "Recovered from 2 damaged copies")
	b.lookUp("nonsense", "7")
	b.sees("#story", "16 hex")
	b.lookUp("0000000000000002", "7")
	b.sees("#story", markup)
	b.lookUp("70B3D57ED0000001", "7")
	b.sees("#story", "2 solved")

	c.setDown(2, 3)
	b.sees("#state", "unavailable")
	b.sees("#problems", "waiting for a majority")
	b.sees("#problems", "data at risk")
	b.sees("#problems", markup)
	b.sees("#consumers", markup)
	b.counts("main img", 0)
	b.save("unavailable")

	c.setDown(1, 2, 3)
	b.sees("#offline", "The cluster does not answer")
	b.until(`!/transport|refused/.test(document.body.innerText.replace("are refused", "").replace("keep refused", ""))`)
	c.setDown()
	b.do(chromedp.Reload())
	b.sees("#state", "healthy")
}

func TestBrowserKeepsItsPlace(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.click("#meters a")
	b.sees("#history", "2 delivered, 2 lost, 1 failed copy")
	b.sees("#history", formula)
	b.click("#history a[href*='fcnt=4']")
	b.sees("#story", "given by the meter's history")
	b.until(`document.querySelectorAll(".sent .byte.predicted").length > 0`)
	b.do(chromedp.Reload())
	b.sees("#story", "counter 4")
	b.click("#recent a")
	b.sees("#story", "counter 7")
	b.do(chromedp.Evaluate[chromedp.Void]("history.back()"))
	b.sees("#story", "counter 4")
	tab := b.inNewTab()
	tab.sees("#story", "counter 4")
	tab.sees("#history", "2 lost")
}

func TestBrowserFitsEveryWidth(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 600, 60)).Link())
	b.click("#meters a")
	b.sees("#history", "2 lost")
	b.sees("#accounts", "1,400 rescued, 160 lost")
	b.sees("#accounts", formula)
	b.counts("main img", 0)
	for _, width := range []int64{1280, 768, 390, 320} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.counts(".sent .byte", 64)
		b.until(fmt.Sprintf(`document.documentElement.scrollWidth <= %d && [...document.querySelectorAll(".byte")].every((e) =>
			e.getBoundingClientRect().right <= document.querySelector("#story").getBoundingClientRect().right && e.scrollWidth <= e.clientWidth + 1)`, width))
		if width <= 390 {
			b.until(`[...document.querySelectorAll(".scroll, input")].every((e) => e.scrollWidth <= e.clientWidth)`)
		}
		b.save(fmt.Sprint("width-", width))
	}
}

func TestBrowserReachesStations(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 300, 1)).Link())
	b.sees("#stations tr:nth-child(2)", "000000000000000060%")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=station]"), "01:2B"))
	b.counts("#stations a", 1)
	b.sees("#stations", "000000000000012b")
	b.do(chromedp.KeyEvent("\t\t\t\r"))
	b.until(`location.search.includes("station=000000000000012b")`)
	// A finger lands beside a dot.
	b.until(`(() => {
		const c = document.querySelector("#map canvas"), box = c.getBoundingClientRect();
		c.dispatchEvent(new MouseEvent("click", {clientX: box.x + Math.random() * box.width, clientY: box.y + Math.random() * box.height}));
		return /station=(?!0+12b)\w{16}/.test(location.search);
	})()`)
	b.counts("#stations a", 1)
}

func TestBrowserSelectsAndExportsRows(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#meters", "70b3d57ed0000001strong3")
	b.do(chromedp.Evaluate[chromedp.Void](`getSelection().selectAllChildren(document.querySelector("#meters tr:last-child"))`))
	c.setDown(3) // which changes the row
	b.sees("#problems", "data is safe")
	b.until(`/70b3d57ed0000001\s+strong\s+3/.test(getSelection())`)

	b.catchDownloads()
	for file, has := range map[string]string{"worst.csv": "dev_eui,lost", "stations.csv": "last_seen", "report.csv": "by,name", "report.html": "<svg", "silent.csv": "last_station"} {
		b.click(fmt.Sprintf("[data-save=%q]", file))
		b.until(fmt.Sprintf("saved.includes(%q)", has))
	}
}

func TestBrowserWarnsWhenPollsHang(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#state", "healthy")
	func() {
		c.paused.Lock()
		defer c.paused.Unlock()
		b.sees("#state", "stale")
		b.sees("#offline", "not known whether data is at risk")
	}()
	b.sees("#state", "healthy")
}

func TestBrowserNeedsTheToken(t *testing.T) {
	v := serve(t, newFakeCluster(t, 30, 0))
	base, _, _ := strings.Cut(v.Link(), "#")
	b := open(t, base)
	b.sees("#offline", "whole link")
	b.counts("main[hidden]", 1)
	b.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("location = %q", v.Link())))
	b.sees("#state", "healthy")
}

func TestBrowserShowsALossWhenEveryStationStops(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	c.silentFor = time.Minute
	b := open(t, serve(t, c).Link())
	b.sees("#problems", "No station has reported")
	b.sees("#overdue", "1,440,000 24,000 a second")
	b.sees("#accounts", "Silent meters: 24")
}
