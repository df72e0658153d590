package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"
)

// The coordinator and a generator process exchange JSON values over the generator's standard streams:
//
//	coordinator: assignment     generator: stageConnected
//	coordinator: time zero      generator: stageProgress every second, then stageDrained
//	coordinator: true           generator: stageFinished, after it has read its samples back
//
// A generator keeps its connections open until the third message, so that closing them does not delay
// the last requests of another generator. It exits when its input ends.

type assignment struct {
	Settings    Settings
	Credentials Credentials
	Gateways    []Gateway
	// Index and Count number the generators of all shards.
	Index, Count int
	// HasStages says that the cluster accepts WITHSTAGES.
	HasStages bool
}

type stage int

const (
	stageConnected stage = iota
	stageProgress
	stageDrained
	stageFinished
)

type generatorMessage struct {
	Stage        stage
	Error        string
	Second       int           // stageProgress only.
	Recent       *Interval     // stageProgress only.
	Measurements *Measurements // stageFinished only.
}

const (
	// generatorThreadCount is one thread for the loop, and one for reconnections, reports and the collector.
	generatorThreadCount = 2
	// generatorGCPercent makes collections rare.
	generatorGCPercent = 400
)

// ServeGenerator is the main function of a generator process. It tunes the Go runtime for that job. It
// reports a failed run to the coordinator, and returns an error only if it cannot.
func ServeGenerator(ctx context.Context, input io.Reader, output io.Writer) error {
	runtime.GOMAXPROCS(generatorThreadCount)
	debug.SetGCPercent(generatorGCPercent)
	encoder := json.NewEncoder(output)
	measurements, err := runAssignment(ctx, json.NewDecoder(input), encoder)
	if err != nil {
		return encoder.Encode(generatorMessage{Error: err.Error()})
	}
	return encoder.Encode(generatorMessage{Stage: stageFinished, Measurements: measurements})
}

func runAssignment(ctx context.Context, decoder *json.Decoder, encoder *json.Encoder) (*Measurements, error) {
	var assigned assignment
	if err := decoder.Decode(&assigned); err != nil {
		return nil, fmt.Errorf("read assignment: %w", err)
	}
	dialer, err := newDialer(assigned.Gateways, assigned.Credentials)
	if err = errors.Join(err, assigned.Settings.Validate()); err != nil {
		return nil, err
	}
	g := newGenerator(&assigned.Settings, dialer, assigned.Index, assigned.Count)
	if assigned.HasStages {
		g.stageSamplePeriod = g.settings.getStageSamplePeriod()
	}
	if err := runLoadStages(ctx, g, assigned.Index*len(g.connections), decoder, encoder); err != nil {
		return nil, err
	}
	measurements := &g.recorder.measurements
	measurements.Checks = []Check{g.replyCheck, runCheck("read_back", func(check *Check) error {
		return g.samples.checkSamples(ctx, dialer, g.schema, g.timeZero, check)
	})}
	return measurements, nil
}

func runLoadStages(
	ctx context.Context, g *generator, firstGateway int, decoder *json.Decoder, encoder *json.Encoder,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer g.closeConnections()
	defer cancel(nil)
	completeStage := func(completed stage, reply any) error {
		if err := errors.Join(context.Cause(ctx), encoder.Encode(generatorMessage{Stage: completed})); err != nil {
			return err
		}
		return decoder.Decode(reply)
	}
	if err := g.openConnections(ctx, firstGateway); err != nil {
		return err
	}
	runtime.GC()
	var timeZero time.Time
	if err := completeStage(stageConnected, &timeZero); err != nil {
		return err
	}
	g.generateLoad(ctx, convertToMonotonic(timeZero), func(second int, recent *Interval) {
		if err := encoder.Encode(generatorMessage{Stage: stageProgress, Second: second, Recent: recent}); err != nil {
			cancel(err)
		}
	})
	return completeStage(stageDrained, new(bool))
}

// convertToMonotonic returns the same instant with a monotonic reading, which clock steps do not affect.
func convertToMonotonic(wallTime time.Time) time.Time {
	now := time.Now()
	return now.Add(wallTime.Sub(now))
}

// generatorProcess is the coordinator's handle on a generator.
type generatorProcess struct {
	command *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
}

// startGenerator starts a process that is killed when ctx ends. The caller must call command.Wait.
func startGenerator(ctx context.Context, arguments []string) (*generatorProcess, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &generatorProcess{command, json.NewEncoder(input), json.NewDecoder(output)}, nil
}

// runStage sends instruction, and passes the generator's messages to handle up to the one that ends
// the stage.
func (p *generatorProcess) runStage(instruction any, handle func(*generatorMessage)) error {
	if err := p.encoder.Encode(instruction); err != nil {
		return err
	}
	for {
		var message generatorMessage
		if err := p.decoder.Decode(&message); err != nil {
			return fmt.Errorf("read the process's output: %w", err)
		}
		if message.Error != "" {
			return errors.New(message.Error)
		}
		handle(&message)
		if message.Stage != stageProgress {
			return nil
		}
	}
}
