// Package console prints the results of the command line's client commands, as text or as JSON.
package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tervola/quorate/internal/base/strictjson"
)

// Console writes results to Output, and warnings and progress to Diagnostics.
type Console struct {
	Output, Diagnostics io.Writer
	JSON                bool
}

// report is text with aligned columns.
type report struct{ writer *tabwriter.Writer }

// addRow aligns the cells with those of the adjacent rows. A row of one cell or none ends a table.
func (r report) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if names, isList := cell.([]string); isList {
			cell = strings.Join(names, ",")
		}
		texts[i] = quoteUnprintable(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(r.writer, strings.Join(texts, "\t")) // It writes to memory.
}

func (r report) addLine(format string, arguments ...any) { r.addRow(fmt.Sprintf(format, arguments...)) }

// addTable starts a table below other text.
func (r report) addTable(headings ...any) {
	r.addRow()
	r.addRow(headings...)
}

// quoteUnprintable keeps stored bytes from controlling a terminal or imitating further rows.
func quoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return text
	}
	return strconv.QuoteToGraphic(text)
}

// printResult prints result as one line of JSON, or else the text that describe produces.
func (c *Console) printResult(result any, describe func(report)) error {
	if c.JSON {
		var text bytes.Buffer
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(result); err != nil {
			return err
		}
		_, err := c.Output.Write(strictjson.EscapeUnprintable(text.Bytes()))
		return err
	}
	var text bytes.Buffer
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	describe(report{writer})
	_ = writer.Flush() // It writes to memory.
	_, err := text.WriteTo(c.Output)
	return err
}

func (c *Console) printNote(format string, arguments ...any) {
	_, _ = fmt.Fprintf(c.Diagnostics, format+"\n", arguments...) // There is no other stream to report a failure on.
}

// NewProgressBar returns a bar that counts bytes, and is visible only on a terminal. A totalBytes of -1 is unknown.
func (c *Console) NewProgressBar(description string, totalBytes int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(totalBytes,
		progressbar.OptionSetWriter(c.Diagnostics), progressbar.OptionSetVisibility(isTerminal(c.Diagnostics)),
		progressbar.OptionSetDescription(description), progressbar.OptionShowBytes(true), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish())
}

// IsOutputTerminal reports whether a progress bar would be mixed into Output.
func (c *Console) IsOutputTerminal() bool { return isTerminal(c.Output) }

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
