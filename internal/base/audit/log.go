// Package audit writes the audit log of a node or a router, as JSON Lines. See journal/audit-log.md.
//
// Clients choose how many records there are, so three mechanisms bound their effect. A window merges equal records and
// limits the distinct ones. Rotation bounds the files. And changes are also written to a second file, from which no
// other record can displace them. One goroutine writes, so no request waits for the disk.
package audit

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

const (
	// ChangesSuffix extends the log's path to that of the file of changes.
	ChangesSuffix = ".admin"
	// Each file is rotated at its size. rotatedFileCount earlier files of each remain.
	fileMebibytes, changesFileMebibytes, rotatedFileCount = 100, 10, 9
	// closeTimeout keeps a stalled disk from delaying the exit.
	closeTimeout = 2 * time.Second
)

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	logger *slog.Logger
	// records and changes are nil without a path. They belong to the writer's goroutine.
	records, changes           *file
	wakeup, closing, closed    chan struct{}
	lostCount, suppressedCount prometheus.Counter
	failureLog                 rate.Sometimes

	mutex  sync.Mutex
	window window
}

// Open returns a Log that appends to path. It also reports each change to logger, and with an empty path does only that.
func Open(path string, logger *slog.Logger) (*Log, error) {
	l := &Log{
		logger: logger, wakeup: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}),
		failureLog: rate.Sometimes{Interval: windowDuration}, window: newWindow(),
		lostCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_audit_lost_lines_total", Help: "Lines that could not be written to the audit log.",
		}),
		suppressedCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_audit_suppressed_total", Help: "Actions that the audit log only counted, because of a flood.",
		}),
	}
	if path == "" {
		return l, nil
	}
	var err error
	if l.records, err = openFile(path, fileMebibytes); err == nil {
		l.changes, err = openFile(path+ChangesSuffix, changesFileMebibytes)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the audit log: %w", err)
	}
	go l.runWriter()
	return l, nil
}

// Add records an action, without waiting for the disk.
func (l *Log) Add(record Record) {
	if l == nil {
		return
	}
	record.truncateFields()
	if record.IsChange {
		l.logger.Info("administrative operation", "user", record.User, "address", record.Address,
			"operation", record.Operation, "argument", record.Argument, "result", record.Result)
	}
	if l.records == nil {
		return
	}
	l.mutex.Lock()
	isQueued, isSuppressed := l.window.addRecord(record)
	l.mutex.Unlock()
	if isSuppressed {
		l.suppressedCount.Inc()
	}
	if isQueued {
		select {
		case l.wakeup <- struct{}{}:
		default:
		}
	}
}

// ListCollectors returns the metrics of l.
func (l *Log) ListCollectors() []prometheus.Collector {
	if l == nil {
		return nil
	}
	return []prometheus.Collector{l.lostCount, l.suppressedCount, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_audit_queued_lines", Help: "Lines of the audit log that wait for its disk.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return float64(len(l.window.queue))
	})}
}

// Close writes the remaining lines and counts.
func (l *Log) Close() {
	if l.records == nil {
		return
	}
	close(l.closing)
	select {
	case <-l.closed:
	case <-time.After(closeTimeout):
		l.logger.Error("the disk of the audit log is stalled, so its last lines are lost")
	}
}

func (l *Log) runWriter() {
	defer close(l.closed)
	ticker := time.NewTicker(windowDuration)
	defer ticker.Stop()
	for {
		select {
		case <-l.wakeup:
			l.writeQueue(false)
		case <-ticker.C:
			l.writeQueue(true)
		case <-l.closing:
			l.writeQueue(true)
			return
		}
	}
}

func (l *Log) writeQueue(endsWindow bool) {
	l.mutex.Lock()
	ended := l.window
	l.window.queue = nil
	if endsWindow {
		l.window = newWindow()
	}
	l.mutex.Unlock()
	if endsWindow {
		ended.queueCounts()
	}
	for _, queued := range ended.queue {
		if queued.IsChange {
			l.reportFailure(l.changes.writeLine(queued))
		}
		l.reportFailure(l.records.writeLine(queued))
	}
	// Each batch opens the files again, in append mode. So a router shares them with its successor, and a file that an
	// operator has moved is replaced.
	l.reportFailure(errors.Join(l.records.close(), l.changes.close()))
}

func (l *Log) reportFailure(err error) {
	if err != nil {
		l.lostCount.Inc()
		l.failureLog.Do(func() { l.logger.Error("cannot write the audit log", "error", err) })
	}
}
