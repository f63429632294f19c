package main

import (
	"fmt"
	"html"
	"math"

	"github.com/dustin/go-humanize"
)

// The sizes are in pixels.
const (
	plotLeft, plotWidth, plotRightMargin = 75, 1000, 70
	plotTop, panelHeight, panelGap       = 100, 120, 45
)

var curveColors = []string{"#1f77b4", "#d62728", "#2ca02c"}

type curve struct {
	name     string
	getValue func(*load) float64
}

type panel struct {
	title         string
	isLogarithmic bool
	curves        []curve
}

var panels = []panel{
	{"Commits/s", false, []curve{
		{"all", func(l *load) float64 { return l.Small.CommitsPerSecond }},
		{"after a takeover", func(l *load) float64 { return l.Inherited.CommitsPerSecond }},
	}},
	{"Latency in ms", true, []curve{
		{"p50", func(l *load) float64 { return l.Small.P50Milliseconds }},
		{"p99", func(l *load) float64 { return l.Small.P99Milliseconds }},
		{"p99 of 300 pages", func(l *load) float64 { return l.Wide.P99Milliseconds }},
	}},
	{"Errors/s", false, []curve{{"opens and transactions", func(l *load) float64 { return float64(l.Small.ErrorCount + l.Wide.ErrorCount) }}}},
	{"Busy cores in %", false, []curve{
		{"storage", func(l *load) float64 { return l.StorageBusyPercent }},
		{"applications", func(l *load) float64 { return l.AppBusyPercent }},
	}},
}

// plot is an SVG image of a report's timeline.
type plot struct {
	*report
	content []byte
}

func (p *plot) addText(format string, arguments ...any) {
	p.content = fmt.Appendf(p.content, format, arguments...)
}

func (p *plot) getX(second float64) float64 {
	return plotLeft + plotWidth*second/float64(max(len(p.Timeline), 1))
}

// computeTickStep returns 1, 2 or 5 times a power of ten, such that at most stepCount steps reach maximum.
func computeTickStep(maximum, stepCount float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*power*stepCount >= maximum {
				return factor * power
			}
		}
	}
}

func (r *report) drawTimeline() []byte {
	p, bottom := &plot{report: r}, plotTop+len(panels)*(panelHeight+panelGap)
	p.addText(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", plotLeft+plotWidth+plotRightMargin, bottom+panelGap)
	p.addText(`<rect width="100%%" height="100%%" fill="white"/>` + "\n")
	for _, current := range r.Phases {
		left, right := p.getX(float64(current.StartSecond)), p.getX(float64(current.EndSecond))
		p.addText(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#f0f0f0"/>`+"\n", left, plotTop, right-left, bottom-plotTop)
		p.addText(`<text transform="translate(%.1f %d) rotate(-50)">%s</text>`+"\n", (left+right)/2, plotTop-4, html.EscapeString(current.Name))
	}
	for second, step := 0.0, computeTickStep(float64(len(r.Timeline)), 12); second <= float64(len(r.Timeline)); second += step {
		p.addText(`<text x="%.1f" y="%d" text-anchor="middle">%g s</text>`+"\n", p.getX(second), bottom+18, second)
	}
	for index, current := range panels {
		p.drawPanel(current, float64(plotTop+(index+1)*(panelHeight+panelGap)))
	}
	p.addText("</svg>\n")
	return p.content
}

// drawPanel draws a logarithmic axis from 1, and a linear one from 0.
func (p *plot) drawPanel(current panel, bottom float64) {
	scale := func(value float64) float64 { return value }
	unscale := scale
	if current.isLogarithmic {
		scale, unscale = func(value float64) float64 { return math.Log10(max(value, 1)) }, func(value float64) float64 { return math.Pow(10, value) }
	}
	maximum := 1.0
	for _, own := range current.curves {
		for second := range p.Timeline {
			maximum = max(maximum, scale(own.getValue(&p.Timeline[second])))
		}
	}
	step := computeTickStep(maximum, 5)
	maximum = step * math.Ceil(maximum/step)
	getY := func(scaled float64) float64 { return bottom - panelHeight*scaled/maximum }
	for tick := 0.0; tick <= maximum; tick += step {
		p.addText(`<path d="M%d %.1fh%d" stroke="#ccc"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`+"\n",
			plotLeft, getY(tick), plotWidth, plotLeft-6, getY(tick)+4, humanize.Commaf(unscale(tick)))
	}
	var legend []byte
	for index, own := range current.curves {
		legend = fmt.Appendf(legend, `<tspan dx="14" fill="%s">%s</tspan>`, curveColors[index], own.name)
		p.addText(`<polyline fill="none" stroke="%s" points="`, curveColors[index])
		for second := range p.Timeline {
			p.addText("%.1f,%.1f ", p.getX(float64(second)+0.5), getY(scale(own.getValue(&p.Timeline[second]))))
		}
		p.addText("\"/>\n")
	}
	p.addText(`<text x="%d" y="%.1f">%s:%s</text>`+"\n", plotLeft, getY(maximum)-10, current.title, legend)
}
