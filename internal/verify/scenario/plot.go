package scenario

import (
	"fmt"
	"image/color"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/bench"
)

const (
	imageWidth, imageHeight vg.Length = 680, 400
	legendWidth             vg.Length = 150
	margin                  vg.Length = 8
	// coordinateResolution rounds coordinates, which halves the file's size.
	coordinateResolution = 0.1
)

var (
	blue      = color.NRGBA{0x00, 0x72, 0xb2, 0xff}
	lightBlue = color.NRGBA{0x56, 0xb4, 0xe9, 0xff}
	green     = color.NRGBA{0x00, 0x9e, 0x73, 0xff}
	orange    = color.NRGBA{0xe6, 0x9f, 0x00, 0xff}
	red       = color.NRGBA{0xb0, 0x20, 0x20, 0xff}
	gray      = color.NRGBA{0x99, 0x99, 0x99, 0xff}
	lightGray = color.NRGBA{0xec, 0xec, 0xec, 0xff}
	labelFont = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 9}
)

// series is a line or, if isArea is set, the area below it. Values above the axis, such as the infinite
// latency of a failed write, are drawn at its top.
type series struct {
	label  string
	color  color.Color
	isArea bool
	points plotter.XYs
}

func (s *series) addPoint(x, y float64) { s.points = append(s.points, plotter.XY{X: x, Y: y}) }

// Plot implements plot.Plotter.
func (s *series) Plot(canvas draw.Canvas, panel *plot.Plot) {
	if len(s.points) == 0 {
		return
	}
	convertX, convertY := panel.Transforms(&canvas)
	roundLength := func(length vg.Length) vg.Length {
		return vg.Length(math.Round(float64(length)/coordinateResolution) * coordinateResolution)
	}
	path := make([]vg.Point, len(s.points))
	for i, point := range s.points {
		path[i] = vg.Point{
			X: roundLength(convertX(point.X)), Y: roundLength(convertY(min(max(point.Y, panel.Y.Min), panel.Y.Max))),
		}
	}
	s.drawPath(&canvas, path)
}

// Thumbnail implements plot.Thumbnailer.
func (s *series) Thumbnail(canvas *draw.Canvas) {
	y := canvas.Center().Y
	if s.isArea {
		y = canvas.Max.Y
	}
	s.drawPath(canvas, []vg.Point{{X: canvas.Min.X, Y: y}, {X: canvas.Max.X, Y: y}})
}

func (s *series) drawPath(canvas *draw.Canvas, path []vg.Point) {
	if s.isArea {
		canvas.FillPolygon(s.color, append(path, vg.Point{X: path[len(path)-1].X, Y: canvas.Min.Y}, vg.Point{
			X: path[0].X, Y: canvas.Min.Y,
		}))
	} else {
		canvas.StrokeLines(draw.LineStyle{Color: s.color, Width: 0.9}, path)
	}
}

// panel is one of the timeline's plots. Later series are drawn over earlier ones.
type panel struct {
	label         string
	isLogarithmic bool
	series        []*series
}

func (r *Record) listPanels() []panel {
	p99 := &series{label: "p99, all clients", color: gray}
	survivingP99 := &series{label: "p99, healthy gateways", color: blue}
	p50 := &series{label: "median", color: lightBlue}
	failed := &series{label: "failed", color: red, isArea: true}
	degraded := &series{label: r.formatRules(true), color: orange, isArea: true}
	firstStep := &series{label: r.formatRules(false), color: green, isArea: true}
	for _, point := range r.Load.Timeline {
		middle := point.Time + bench.IntervalLength.Seconds()/2
		p99.addPoint(middle, float64(point.P99))
		survivingP99.addPoint(middle, float64(point.SurvivingP99))
		p50.addPoint(middle, float64(point.P50))
		percentPerWrite := 100 / float64(max(point.FirstStepCount+point.DegradedCount+point.FailedCount, 1))
		firstStep.addPoint(middle, float64(point.FirstStepCount)*percentPerWrite)
		degraded.addPoint(middle, float64(point.FirstStepCount+point.DegradedCount)*percentPerWrite)
		if len(r.Load.Summary.Errors) > 0 {
			failed.addPoint(middle, float64(point.FirstStepCount+point.DegradedCount+point.FailedCount)*percentPerWrite)
		}
	}
	if slices.Equal(p99.points, survivingP99.points) {
		p99.points = nil
		survivingP99.label = "p99"
	}
	lag := &series{label: "slowest replica", color: blue}
	waiting := &series{color: blue}
	memory := &series{label: "resident, with caches", color: blue}
	for _, sample := range r.Samples {
		lag.addPoint(sample.Time, sample.LagMillis)
		waiting.addPoint(sample.Time, float64(sample.WaitingCount))
		if sample.ResidentBytes > 0 {
			memory.addPoint(sample.Time, float64(sample.ResidentBytes>>20))
		}
	}
	return []panel{
		{"Commit\nlatency (ms)", true, []*series{p50, p99, survivingP99}},
		{"Replication\nlag (ms)", true, []*series{lag}},
		{"Waiting\ncommits", false, []*series{waiting}},
		{"Leader\nmemory (MiB)", false, []*series{memory}},
		{"Rule met\n(% of writes)", false, []*series{failed, degraded, firstStep}},
	}
}

// formatRules lists the rules of the degraded receipts, or of the others.
func (r *Record) formatRules(degraded bool) string {
	var rules []string
	for _, receipts := range r.Load.Summary.Receipts {
		if (receipts.Reason != api.ReasonNone.String()) == degraded && !slices.Contains(rules, receipts.Rule) {
			rules = append(rules, receipts.Rule)
		}
	}
	return strings.Join(rules, "\n")
}

// buildFaultSeries returns the area that covers the times at which any fault is in force.
func (r *Record) buildFaultSeries() *series {
	area := &series{label: "fault in force", color: lightGray, isArea: true}
	var previousEnd float64
	for _, fault := range r.Load.Settings.Faults {
		if start, end := fault.Start.Seconds(), (fault.Start + fault.Length).Seconds(); end > previousEnd {
			area.points = append(area.points, plotter.XYs{
				{X: start}, {X: start, Y: math.Inf(1)}, {X: end, Y: math.Inf(1)}, {X: end},
			}...)
			previousEnd = end
		}
	}
	return area
}

// setAxis scales axis to a round number at or above the panel's finite values.
func (p *panel) setAxis(axis *plot.Axis) {
	highest := 2.0
	for _, each := range p.series {
		for _, point := range each.points {
			if !math.IsInf(point.Y, 1) {
				highest = max(highest, math.Round(point.Y))
			}
		}
	}
	magnitude := math.Pow(10, math.Ceil(math.Log10(highest))-1)
	limit := math.Ceil(highest/magnitude/2) * magnitude * 2
	values := []float64{0, limit / 2, limit}
	if p.isLogarithmic {
		axis.Scale = plot.LogScale{}
		values = nil
		for value := 1.0; value < 10*highest; value *= 10 {
			values = append(values, value)
		}
	}
	var ticks plot.ConstantTicks
	for _, value := range values {
		ticks = append(ticks, plot.Tick{Value: value, Label: humanize.Commaf(value)})
	}
	axis.Label.Text = p.label
	axis.Min = values[0]
	axis.Max = values[len(values)-1]
	axis.Tick.Marker = ticks
}

func (p *panel) buildPlot(faults *series, duration float64) *plot.Plot {
	built := plot.New()
	built.BackgroundColor = nil
	built.Title.TextStyle.Font = font.From(labelFont, 11)
	for _, axis := range []*plot.Axis{&built.X, &built.Y} {
		axis.Label.TextStyle.Font, axis.Tick.Label.Font, axis.Tick.Length, axis.Padding = labelFont, labelFont, 3, 0
	}
	built.Add(faults)
	for _, each := range p.series {
		built.Add(each)
	}
	built.X.Min = 0
	built.X.Max = duration
	built.X.Tick.Marker = plot.ConstantTicks{}
	built.Y.Label.Padding = margin / 2
	p.setAxis(&built.Y)
	return built
}

func (p *panel) drawLegend(canvas draw.Canvas) {
	legend := plot.NewLegend()
	legend.TextStyle.Font = labelFont
	legend.Top = true
	legend.Left = true
	legend.ThumbnailWidth = 12
	legend.Padding = 3
	for _, each := range slices.Backward(p.series) {
		if each.label != "" && len(each.points) > 0 {
			legend.Add(each.label, each)
		}
	}
	legend.Draw(canvas)
}

// listTimeTicks returns at most 13 ticks at round times.
func listTimeTicks(_, duration float64) (ticks []plot.Tick) {
	step := 5.0
	for duration > 12*step {
		step *= 2
	}
	for value := 0.0; value <= duration; value += step {
		ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprintf("%g s", value)})
	}
	return ticks
}

// WriteSVG draws the timeline of latency, lag, waiting commits, leader memory and rule met.
func (r *Record) WriteSVG(output io.Writer) error {
	panels, faults, settings := r.listPanels(), r.buildFaultSeries(), &r.Load.Settings
	plots := make([][]*plot.Plot, len(panels))
	for i := range panels {
		plots[i] = []*plot.Plot{panels[i].buildPlot(faults, settings.Duration.Seconds())}
	}
	load := "at " + humanize.Commaf(settings.Rate) + " writes/s"
	if settings.PipelineDepth > 0 {
		load = "in a closed loop"
	}
	plots[len(plots)-1][0].X.Tick.Marker = plot.TickerFunc(listTimeTicks)
	panels[1].series = slices.Insert(panels[1].series, 0, faults)

	image := vgsvg.New(imageWidth, imageHeight)
	whole := draw.New(image)
	whole.SetColor(color.White)
	whole.Fill(whole.Path())
	whole.FillText(plots[0][0].Title.TextStyle, vg.Point{X: imageWidth / 2, Y: imageHeight - margin},
		fmt.Sprintf("Scope %s %s: %s", settings.Scope, load, r.describeFaults()))
	tiles := draw.Tiles{
		Rows: len(panels), Cols: 1, PadTop: 3 * margin, PadBottom: margin, PadLeft: margin, PadRight: legendWidth,
		PadY: margin,
	}
	for i, row := range plot.Align(plots, tiles, whole) {
		plots[i][0].Draw(row[0])
		legendCanvas := plots[i][0].DataCanvas(row[0])
		legendCanvas.Min.X, legendCanvas.Max.X = imageWidth-legendWidth+margin, imageWidth
		panels[i].drawLegend(legendCanvas)
	}
	_, err := image.WriteTo(output)
	return err
}
